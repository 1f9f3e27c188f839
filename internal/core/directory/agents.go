package directory

import (
	"bytes"
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ErrAgent refuses a client that has borrowed another's peer id to pass the allow list.
var ErrAgent = errors.New("this client's user agent contradicts its peer id")

type program struct {
	// agents are how its user agents begin, and ids how its peer ids do.
	agents, ids []string
	// versioned says that the next byte of its peer id is the first digit of its agent's version.
	versioned bool
}

// programs leaves out libtorrent's own name and id, which any program that is built on it may send.
var programs = []program{
	{[]string{"qBittorrent"}, []string{"-qB"}, true},
	{[]string{"Transmission"}, []string{"-TR"}, true},
	{[]string{"Deluge"}, []string{"-DE"}, true},
	{[]string{"rtorrent"}, []string{"-lt"}, false},
	{[]string{"uTorrent", "BitTorrent"}, []string{"-UT", "-UM", "-BT"}, false},
	{[]string{"Azureus", "Vuze", "BiglyBT"}, []string{"-AZ", "-BI"}, false},
	{[]string{"aria2"}, []string{"A2-"}, false},
	{[]string{"KTorrent"}, []string{"-KT"}, false},
	{[]string{"BitComet"}, []string{"-BC"}, false},
	{[]string{"Tixati"}, []string{"TIX"}, false},
}

func (p *program) sends(agent []byte) bool {
	return slices.ContainsFunc(p.agents, func(name string) bool {
		return len(agent) >= len(name) && bytes.EqualFold(agent[:len(name)], []byte(name))
	})
}

// contradicts reports whether a user agent and a peer id are those of two different programs, or
// major versions. One that is unknown or missing contradicts nothing, since a proxy may replace the header.
func contradicts(agent []byte, id *model.PeerID) bool {
	i := slices.IndexFunc(programs, func(p program) bool { return slices.Contains(p.ids, string(id[:3])) })
	if i < 0 {
		return false
	}
	if !programs[i].sends(agent) {
		return slices.ContainsFunc(programs, func(p program) bool { return p.sends(agent) })
	}
	digit := slices.IndexFunc(agent, isDigit)
	bothNumbered := programs[i].versioned && digit >= 0 && isDigit(id[3])
	return bothNumbered && agent[digit] != id[3]
}

func isDigit(b byte) bool { return '0' <= b && b <= '9' }
