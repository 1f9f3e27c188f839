package acme

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mholt/acmez/v3"
	protocol "github.com/mholt/acmez/v3/acme"
)

const (
	orderTimeout   = 5 * time.Minute
	requestTimeout = 30 * time.Second
	// A failed order is repeated after firstPause, and then after four times as long each time. Let's Encrypt allows five failures in an hour.
	firstPause, longestPause = 15 * time.Second, time.Hour
	// askedPauseMax bounds a pause that the authority asks for, so that one wrong reply cannot outlast a certificate.
	askedPauseMax = day
	// adviceAsks is how often in a certificate's life the authority is asked whether it must end early: every 7 hours of 90 days.
	adviceAsks = 300
)

// orders belongs to the goroutine of Run.
type orders struct {
	nextAt time.Time
	pause  time.Duration
	asked  askedPause
	// recalled is the digest of a certificate that the authority wants replaced.
	recalled string
	adviceAt time.Time
}

// askedPause is a transport that notes the Retry-After of the authority's refusals, which the library drops.
type askedPause struct{ until time.Time }

func (p *askedPause) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || response.StatusCode < http.StatusBadRequest {
		return response, err
	}
	header := response.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		p.until = time.Now().Add(time.Duration(seconds) * time.Second)
	} else if date, err := http.ParseTime(header); err == nil {
		p.until = date
	}
	return response, nil
}

// pauseFile has as its time the earliest moment of the next order, so that a node that is restarted keeps the pause.
func (k *Keeper) pauseFile() string { return filepath.Join(k.Dir, "last-order") }

func (k *Keeper) pauseFor(pause time.Duration) error {
	k.orders.nextAt = time.Now().Add(pause)
	return errors.Join(replaceFile(k.pauseFile(), k.heading()), os.Chtimes(k.pauseFile(), time.Time{}, k.orders.nextAt))
}

// resumePause takes up the pause of an earlier process, unless the authority has changed or the clock was set back.
func (k *Keeper) resumePause() {
	text, _ := os.ReadFile(k.pauseFile()) // there may be none
	if file, err := os.Stat(k.pauseFile()); err == nil && bytes.Equal(text, k.heading()) && time.Until(file.ModTime()) <= askedPauseMax {
		k.orders.nextAt = file.ModTime()
	}
}

func (k *Keeper) client(solver acmez.Solver) *acmez.Client {
	return &acmez.Client{
		Client:           &protocol.Client{Directory: k.Directory, HTTPClient: &http.Client{Transport: &k.orders.asked, Timeout: requestTimeout}, UserAgent: "lanternhold"},
		ChallengeSolvers: map[string]acmez.Solver{protocol.ChallengeTypeHTTP01: solver},
	}
}

// isDue reports whether an order is needed, and may be placed now.
func (k *Keeper) isDue(ctx context.Context) bool {
	held, now := k.current(), time.Now()
	switch {
	case now.Before(k.orders.nextAt):
		return false
	case held == nil || now.After(held.renewsAt()):
		return true
	case now.After(k.orders.adviceAt):
		k.orders.adviceAt = now.Add(held.lifetime() / adviceAsks)
		// Before a revocation, the authority's window for the renewal moves forward (RFC 9773). Not every one has them.
		advice, err := k.client(nil).GetRenewalInfo(ctx, held.leaf)
		if err == nil && advice.SuggestedWindow.End.Before(held.renewsAt()) && now.After(advice.SuggestedWindow.Start) {
			k.orders.recalled = held.digest
		}
	}
	return k.orders.recalled == held.digest || len(held.among(k.Names)) < len(k.Names)
}

func (k *Keeper) order(ctx context.Context, cluster Cluster) {
	var text []byte
	err := k.pauseFor(firstPause) // a node that cannot write would waste the certificate
	if err == nil {
		text, err = k.obtainMost(ctx, cluster)
	}
	if ctx.Err() != nil && text == nil {
		return
	}
	if text != nil {
		k.adopt(text)
		cluster.ask(question{Offer: text})
	}
	if err != nil {
		k.noteFailure(err)
	} else {
		k.orders.pause = 0
	}
	// Whatever makes a new certificate due at once, such as a wrong clock, must not use up the authority's quota in minutes.
	if text != nil && (err == nil || time.Until(k.orders.nextAt) < k.current().lifetime()/100) {
		k.orders.nextAt = time.Now().Add(k.current().lifetime() / 100)
	}
}

func (k *Keeper) noteFailure(err error) {
	k.orders.pause = min(max(4*k.orders.pause, firstPause), longestPause)
	pause := k.orders.pause
	if held := k.current(); held != nil && time.Now().Before(held.dropsNamesAt()) {
		pause = min(pause, time.Until(held.dropsNamesAt()))
	}
	// A restart ends the node's own longer pauses, since it often follows a repair. It does not end the authority's.
	if asked := min(time.Until(k.orders.asked.until), askedPauseMax); asked > pause {
		err = errors.Join(err, k.pauseFor(asked))
	} else {
		k.orders.nextAt = time.Now().Add(pause)
	}
	k.logger.Warn("no certificate was issued for all the names", "names", k.Names, "error", err, "next_try", k.orders.nextAt)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.failure = err.Error()
}

// obtainMost orders again without the names that fail, since an order fails as a whole. It may return both a certificate and an error.
func (k *Keeper) obtainMost(ctx context.Context, cluster Cluster) (_ []byte, failures error) {
	for names := k.Names; ; {
		text, err := k.obtain(ctx, cluster, names)
		if failures = errors.Join(failures, err); err == nil {
			return text, failures
		}
		rest := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return blames(err, name) })
		if len(rest) == 0 || len(rest) == len(names) || !k.gainsBy(rest) {
			return nil, failures
		}
		names = rest
	}
}

// blames reports whether an order has failed because of a name.
func blames(err error, name string) bool {
	problem, _ := errors.AsType[protocol.Problem](err)
	checked, _ := problem.Resource.(protocol.Authorization)
	return strings.EqualFold(checked.Identifier.Value, name) ||
		slices.ContainsFunc(problem.Subproblems, func(p protocol.Subproblem) bool { return strings.EqualFold(p.Identifier.Value, name) })
}

// gainsBy reports whether a new certificate for only some of the names is better than the present one.
func (k *Keeper) gainsBy(names []string) bool {
	held := k.current()
	if held == nil || !time.Now().Before(held.dropsNamesAt()) || k.orders.recalled == held.digest {
		return true
	}
	kept := len(held.among(names))
	return kept == len(held.among(k.Names)) && (kept < len(names) || time.Now().After(held.renewsAt()))
}

// obtain returns the content of a new file.
func (k *Keeper) obtain(ctx context.Context, cluster Cluster, names []string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	accountKey, err := k.accountKey()
	if err != nil {
		return nil, err
	}
	client, account := k.client(solver{k, cluster}), protocol.Account{PrivateKey: accountKey, TermsOfServiceAgreed: true}
	if k.Email != "" {
		account.Contact = []string{"mailto:" + k.Email}
	}
	// The authority answers with the key's account, if it has one.
	if account, err = client.NewAccount(ctx, account); err != nil {
		return nil, err
	}
	key, keyPEM, err := newKey()
	if err != nil {
		return nil, err
	}
	chains, err := client.ObtainCertificateForSANs(ctx, account, key, names)
	if err != nil {
		return nil, err
	}
	for _, chain := range chains {
		text := slices.Concat(k.heading(), bytes.TrimSpace(chain.ChainPEM), []byte("\n"), keyPEM)
		if issued := k.suitable(text); issued != nil && len(issued.among(names)) == len(names) {
			return text, nil
		}
	}
	return nil, errors.New("the authority sent no certificate for these names")
}

// accountKey is this node's own. A lost one costs only another account.
func (k *Keeper) accountKey() (*ecdsa.PrivateKey, error) {
	path := filepath.Join(k.Dir, "account.pem")
	text, _ := os.ReadFile(path) // there may be none
	if block, _ := pem.Decode(text); block != nil {
		if key, err := x509.ParseECPrivateKey(block.Bytes); err == nil {
			return key, nil
		}
	}
	key, text, err := newKey()
	if err != nil {
		return nil, err
	}
	return key, replaceFile(path, text)
}

// challenge is what the authority will ask for at a path.
type challenge struct {
	Path   string `json:"path"`
	Answer string `json:"answer"`

	toldAt time.Time
}

func (k *Keeper) expect(c challenge) {
	k.challenging.Lock()
	defer k.challenging.Unlock()
	maps.DeleteFunc(k.challenges, func(_ string, old challenge) bool { return time.Since(old.toldAt) > orderTimeout })
	c.toldAt = time.Now()
	k.challenges[c.Path] = c
}

// Challenge returns the body for a request's target, or nothing if no order expects it.
func (k *Keeper) Challenge(target []byte) string {
	if !bytes.HasPrefix(target, []byte("/.well-known/acme-challenge/")) {
		return ""
	}
	k.challenging.Lock()
	defer k.challenging.Unlock()
	return k.challenges[string(target)].Answer
}

// solver implements acmez.Solver.
type solver struct {
	keeper  *Keeper
	cluster Cluster
}

func (s solver) Present(_ context.Context, c protocol.Challenge) error {
	expected := challenge{Path: c.HTTP01ResourcePath(), Answer: c.KeyAuthorization}
	s.keeper.expect(expected)
	s.cluster.ask(question{Challenge: &expected}) // a node that does not answer here is unlikely to answer the authority
	return nil
}

// CleanUp leaves the challenge to expire, since it is no secret.
func (solver) CleanUp(context.Context, protocol.Challenge) error { return nil }
