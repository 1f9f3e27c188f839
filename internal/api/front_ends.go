package api

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// FrontEndLinks is one node's answer to Config.AskFrontEnds.
type FrontEndLinks struct {
	Node uint64 `json:"node"`
	// Hosts has the address of each front-end node that is linked to it, by name.
	Hosts map[string]string `json:"hosts"`
	// Expired names those whose certificate has.
	Expired []string `json:"expired,omitempty"`
}

// FrontEnd is a front-end node that has a token.
type FrontEnd struct {
	Name               string   `json:"name"`
	CreatedAtMs        int64    `json:"created_at"`
	Address            string   `json:"address" help:"Where its links come from, or empty if it has none."`
	Nodes              []uint64 `json:"nodes" help:"The nodes that it is linked to, among those that answered."`
	CertificateExpired bool     `json:"certificate_expired,omitempty"`
}

// FrontEndList is every front-end node.
type FrontEndList struct {
	FrontEnds []FrontEnd `json:"front_ends"`
}

// FrontEndRevoked says how far a revocation has come.
type FrontEndRevoked struct {
	Everywhere bool `json:"everywhere" help:"Whether every node has confirmed it. One that has not takes nothing more from the front-end node after 4 s."`
}

// The operations on front-end nodes.
var (
	ListFrontEnds = operation("front_ends.list", "GET /v1/front-ends", ScopeReview, "Front-end nodes, and the nodes that each is linked to.",
		func(c call, _ *None) (FrontEndList, error) { return c.frontEnds(), nil })
	PutFrontEnd = operation("front_ends.put", "PUT /v1/front-ends/{name}", ScopeAdmin, "Create a front-end node's token, in place of any with that name.",
		func(c call, r *NameRef) (Issued, error) {
			if err := c.needRule(model.FrontEnds); err != nil {
				return Issued{}, err
			}
			if !namePattern.MatchString(r.Name) {
				return Issued{}, errBadName
			}
			token := c.newToken(directory.HolderFrontEnd) + directory.FrontEndPinSeparator + c.Pin
			credential := directory.Credential{Holder: directory.HolderFrontEnd, Name: r.Name, Hash: directory.HashSecret(token)}
			if err := do(c, directory.PutCredential, &credential); err != nil {
				return Issued{}, err
			}
			c.catchUpNodes()
			return Issued{Name: r.Name, Token: token}, nil
		})
	RevokeFrontEnd = operation("front_ends.revoke", "DELETE /v1/front-ends/{name}", ScopeAdmin, "End a front-end node's token, and its open links.",
		func(c call, r *NameRef) (FrontEndRevoked, error) {
			_, err := deleteCredential(directory.HolderFrontEnd)(c, r)
			return FrontEndRevoked{err == nil && c.catchUpNodes()}, err
		})
)

func (s *Service) catchUpNodes() (all bool) {
	if s.AskToCatchUp != nil {
		_, all = s.AskToCatchUp(nil)
	}
	return all
}

// frontEnds asks the other nodes only if there are any.
func (s *Service) frontEnds() (list FrontEndList) {
	for _, credential := range s.Directory.Credentials(directory.HolderFrontEnd) {
		list.FrontEnds = append(list.FrontEnds, FrontEnd{Name: credential.Name, CreatedAtMs: credential.CreatedAtMs})
	}
	if len(list.FrontEnds) == 0 || s.AskFrontEnds == nil {
		return list
	}
	answers, _ := s.AskFrontEnds(nil)
	for _, answer := range answers {
		var links FrontEndLinks
		if json.Unmarshal(answer, &links) != nil {
			continue // as if that node had not answered
		}
		for i := range list.FrontEnds {
			if f := &list.FrontEnds[i]; links.Hosts[f.Name] != "" {
				f.Address, f.Nodes = links.Hosts[f.Name], append(f.Nodes, links.Node)
				slices.Sort(f.Nodes)
				f.CertificateExpired = f.CertificateExpired || slices.Contains(links.Expired, f.Name)
			}
		}
	}
	return list
}

func (l FrontEndList) repairs() (repairs []Repair) {
	for _, f := range l.FrontEnds {
		if f.CertificateExpired {
			repairs = append(repairs, Repair{Problem: fmt.Sprintf(
				"Front-end node %s serves an expired certificate, so clients refuse to connect. Renew the files; it reads them within seconds.", f.Name)})
		}
		if len(f.Nodes) == 0 {
			repairs = append(repairs, Repair{Problem: fmt.Sprintf(
				"Front-end node %s is linked to no node that answers. Start it and read its log, or revoke it if it is gone for good.", f.Name)})
		}
	}
	return repairs
}
