package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// deniedClaim is one window's claim, none of which was backed at first. Its multiplier is its torrent's number.
type deniedClaim struct {
	torrent                 byte
	windowMs                int64
	bytes, denied, unbacked int64
	host                    model.HostID
	// paid is what must have been paid for it by now.
	paid int64
}

func (f *fixture) deliverClaim(c *deniedClaim) {
	f.NowMs += windowMs
	finding := f.finding(1, c.bytes, 0)
	finding.InfoHash, finding.Weighted, finding.Hold = model.InfoHash{c.torrent}, int64(c.torrent)*c.bytes, evidence.HoldWaiting
	if c.windowMs, c.unbacked = finding.WindowStartMs, c.bytes; c.denied > 0 {
		finding.Hosts = []evidence.HostObservation{{Host: c.host, Denied: c.denied}}
	}
	f.deliverFinding(finding)
}

func (f *fixture) backLate(c *deniedClaim, bytes int64) {
	f.NowMs += windowMs
	finding, worth := f.finding(1, 0, 0), int64(c.torrent)*bytes
	finding.InfoHash, finding.Released, finding.ReleasedWeighted = model.InfoHash{c.torrent}, bytes, worth
	finding.Releases = []evidence.Release{{AgeMs: finding.WindowStartMs - c.windowMs, Bytes: bytes, Weighted: worth}}
	f.deliverFinding(finding)
}

func (f *fixture) releaseTorrent(id ReleaseID, torrent byte) {
	l := f.everything()
	l.Torrents = []model.InfoHash{{torrent}}
	f.releaseAll(id, l)
}

// revoke also checks the preview.
func (f *fixture) revoke(host model.HostID) {
	f.Helper()
	var previewed int64
	for _, effect := range call(f, PreviewVoid, VoidRequest{Host: host}).Items {
		previewed += effect.Awarded
	}
	before := call(f, GetMember, 1).Awarded
	f.revise(func(p *model.Policy) { p.RevokedHosts = append(p.RevokedHosts, host) })
	f.tend()
	if awarded := call(f, GetMember, 1).Awarded - before; awarded != previewed {
		f.Errorf("a revocation awards %d, and its preview %d", awarded, previewed)
	}
}

// Torrent 4 has only inventions, which nothing names, so any byte that is paid twice shows there or past a claim's due.
func TestNoOrderOfReleasesRevocationsPardonsAndLateBackingPaysAByteTwice(t *testing.T) {
	for seed := range uint64(150) {
		f, random := startWithTransfers(t), rand.New(rand.NewPCG(seed, 14))
		var claims []*deniedClaim
		var story []string
		believe := func(c *deniedClaim) {
			if f.policy.Revokes(c.host) {
				c.paid, c.denied = min(c.bytes, c.paid+min(c.denied, c.unbacked)), 0
			}
		}
		for n := range 25 {
			switch draw := random.IntN(20); {
			case draw < 9 || len(claims) == 0:
				c := &deniedClaim{torrent: byte(1 + random.IntN(4)), bytes: 4 * mebibyte, host: model.HostID(1 + random.IntN(3))}
				if c.torrent != 4 {
					c.denied = random.Int64N(5) * mebibyte
				}
				f.deliverClaim(c)
				believe(c)
				claims, story = append(claims, c), append(story, fmt.Sprintf("claim %+v", *c))
			case draw < 14:
				if c := claims[random.IntN(len(claims))]; c.torrent != 4 && c.unbacked > 0 {
					bytes := mebibyte * (1 + random.Int64N(c.unbacked/mebibyte))
					f.backLate(c, bytes)
					c.unbacked, c.paid = c.unbacked-bytes, min(c.bytes, c.paid+bytes)
					story = append(story, fmt.Sprintf("back %d of window %d", bytes, c.windowMs))
				}
			case draw < 16:
				torrent := byte(1 + random.IntN(3))
				f.releaseTorrent(ReleaseID(1+n), torrent)
				for _, c := range claims {
					if c.torrent == torrent {
						c.paid = c.bytes
					}
				}
				story = append(story, fmt.Sprint("release ", torrent))
			case draw < 19:
				if host := model.HostID(1 + random.IntN(3)); !f.policy.Revokes(host) {
					f.revoke(host)
					for _, c := range claims {
						believe(c)
					}
					story = append(story, fmt.Sprint("revoke ", host))
				}
			default:
				call(f, Decide, Decision{ID: uint64(1 + n), Member: 1, Kind: StepBanWithoutCase, Actor: "staff", Reason: "r"})
				call(f, Decide, Decision{ID: uint64(100 + n), Member: 1, Kind: StepPardon, Actor: "staff", Reason: "r"})
				for _, c := range claims {
					c.paid = c.bytes
				}
				story = append(story, "pardon")
			}
			due := map[byte]int64{}
			for _, c := range claims {
				due[c.torrent] += c.paid
			}
			for hash, sum := range f.byTorrent() {
				if want := due[hash[0]]; sum.Credited != want || sum.Awarded != int64(hash[0])*want {
					t.Fatalf("seed %d: torrent %d has %+v, want %d, after %q", seed, hash[0], sum.Amounts, want, story)
				}
			}
		}
		f.wantReplay()
	}
}

func TestARevocationMakesUpForExpiredBytesOnlyIfItsMachineDeniedThem(t *testing.T) {
	f := startWithTransfers(t)
	f.revise(func(p *model.Policy) { p.HeldExpiryMs = 10 * windowMs })
	f.deliverClaim(&deniedClaim{torrent: 4, bytes: 8 * mebibyte})
	f.deliverClaim(&deniedClaim{torrent: 1, bytes: 4 * mebibyte, denied: mebibyte, host: 1})
	for range 20 * windowMs / 1000 {
		f.NowMs += 1000
		f.tend()
	}
	if lost := new(call(f, GetMember, 1)).Lost(); lost != 12*mebibyte {
		t.Fatalf("%d bytes have expired", lost)
	}
	f.deliverClaim(&deniedClaim{torrent: 2, bytes: 4 * mebibyte, denied: 2 * mebibyte, host: 1})
	f.revoke(1)
	if sums := f.byTorrent(); sums[model.InfoHash{1}].Awarded != mebibyte || sums[model.InfoHash{2}].Awarded != 4*mebibyte || sums[model.InfoHash{4}].Awarded != 0 {
		t.Errorf("the torrents have %+v", sums)
	}
	f.wantReplay()
}

func TestADenialOfLevel6IsStillPaidButNotAfterARelease(t *testing.T) {
	for releases, want := range map[bool]int64{false: 3 * mebibyte, true: 4 * mebibyte} {
		f := startWith(t, model.SixthLevelPolicy(windowMs, windowMs))
		f.deliverClaim(&deniedClaim{torrent: 1, bytes: 4 * mebibyte, denied: 2 * mebibyte, host: 1})
		f.deliverClaim(&deniedClaim{torrent: 4, bytes: 8 * mebibyte})
		f.revise(func(p *model.Policy) { p.Level = model.Level7 })
		f.deliverClaim(&deniedClaim{torrent: 1, bytes: mebibyte, denied: mebibyte, host: 1})
		if releases {
			f.releaseTorrent(1, 1)
			want += mebibyte
		}
		if f.revoke(1); call(f, GetMember, 1).Credited != want {
			t.Errorf("with a release: %t, %d are credited, want %d", releases, call(f, GetMember, 1).Credited, want)
		}
		f.wantReplay()
	}
}

func TestALiftedConvictionMakesUpForNoBytesThatWerePaid(t *testing.T) {
	for name, pay := range map[string]func(*fixture, *deniedClaim){
		"a release": func(f *fixture, sent *deniedClaim) {
			f.deliverClaim(sent)
			f.releaseTorrent(1, sent.torrent)
		},
		"the observing stage": func(f *fixture, sent *deniedClaim) {
			f.revise(func(p *model.Policy) { p.Enforcement = model.EnforceObserve })
			f.deliverClaim(sent)
			f.revise(func(p *model.Policy) { p.Enforcement = model.EnforceConvict })
		},
	} {
		f, sent := startWithTransfers(t), &deniedClaim{torrent: 1, bytes: 4 * mebibyte}
		pay(f, sent)
		f.deliverClaim(&deniedClaim{torrent: 4, bytes: 8 * mebibyte})
		f.convict(1)
		f.backLate(sent, sent.bytes)
		for host := range model.HostID(12) {
			f.revoke(1 + host)
		}
		sums := f.byTorrent()
		if call(f, GetMember, 1).Standing == judge.Convicted || sums[model.InfoHash{1}].Awarded != sent.bytes || sums[model.InfoHash{4}].Awarded != 0 {
			t.Errorf("after %s the real bytes have %+v, and the invented ones %+v", name, sums[model.InfoHash{1}].Amounts, sums[model.InfoHash{4}].Amounts)
		}
		f.wantReplay()
	}
}

func TestHeldBytesExpireAtTheirOwnTimeWhateverElseIsPaid(t *testing.T) {
	const expiryMs = 8 * windowMs
	excused := func(f *fixture) { f.excuseOn(1, 4*mebibyte, 1) }
	waiting := func(f *fixture) { f.holdFor(model.InfoHash{2}, 4*mebibyte, evidence.HoldWaiting) }
	for name, c := range map[string]struct {
		old, recent func(*fixture)
		forfeited   int64
	}{
		"the allowance pays the old ones":    {excused, waiting, 0},
		"the allowance pays the recent ones": {waiting, excused, 4 * mebibyte},
	} {
		f := startWithTransfers(t)
		f.revise(func(p *model.Policy) { p.HeldExpiryMs = expiryMs })
		pass := func(ms int64) {
			for endMs := f.NowMs + ms; f.NowMs < endMs; f.NowMs += 1000 {
				f.tend()
			}
		}
		c.old(f)
		pass(expiryMs * 3 / 4)
		c.recent(f)
		if f.claim(1, 1000*mebibyte, 1000*mebibyte); new(call(f, GetMember, 1)).JudgedHeld() != 4*mebibyte {
			t.Fatalf("%s: the torrents have %+v", name, f.byTorrent())
		}
		if pass(expiryMs / 2); call(f, GetMember, 1).Forfeited != c.forfeited {
			t.Errorf("%s: %d bytes have expired", name, call(f, GetMember, 1).Forfeited)
		}
		if pass(expiryMs); call(f, GetMember, 1).Forfeited != 4*mebibyte {
			t.Errorf("%s: in the end %d bytes have expired", name, call(f, GetMember, 1).Forfeited)
		}
		f.wantReplay()
		history := f.wholeHistory()
		if differences := (&Replayer{Midway: true}).Check(&history); len(differences) > 0 {
			t.Errorf("%s, without the holds: %v", name, differences[0])
		}
	}
}

func TestAnExcuseForBytesThatHaveLeftTheHoldsPaysNoOthers(t *testing.T) {
	for name, leave := range map[string]func(*fixture, *deniedClaim){
		"were paid by the observing stage": func(f *fixture, old *deniedClaim) {
			f.revise(func(p *model.Policy) { p.Enforcement = model.EnforceObserve })
			f.deliverClaim(old)
			f.revise(func(p *model.Policy) { p.Enforcement = model.EnforceHold })
		},
		"have expired": func(f *fixture, old *deniedClaim) {
			f.revise(func(p *model.Policy) { p.HeldExpiryMs = 4 * windowMs })
			f.deliverClaim(old)
			for range 6 * windowMs / 1000 {
				f.NowMs += 1000
				f.tend()
			}
		},
	} {
		for _, excusedFirst := range []bool{false, true} {
			f, old := startWithTransfers(t), &deniedClaim{torrent: 1, bytes: 8 * mebibyte}
			leave(f, old)
			f.claim(1, 1000*mebibyte, 1000*mebibyte)
			excuse := evidence.Finding{Version: evidence.Version2, Member: 1, InfoHash: model.InfoHash{1}, WindowStartMs: f.NowMs, Excused: old.bytes}
			if excusedFirst {
				f.deliverFinding(excuse)
			}
			if f.holdFor(model.InfoHash{2}, 4*mebibyte, evidence.HoldOwnTransfer); !excusedFirst {
				f.deliverFinding(excuse)
			}
			if own := f.byTorrent()[model.InfoHash{2}]; own.Credited != 0 || own.JudgedHeld != 4*mebibyte {
				t.Errorf("beside an excuse for bytes that %s, an own transfer has %+v", name, own.Amounts)
			}
			f.wantReplay()
		}
	}
}

func TestAnExcuseThatIsWithdrawnAndRenewedAfterAReleasePaysNoOtherBytes(t *testing.T) {
	f := startWithTransfers(t)
	excuse := func(torrent byte, bytes int64) {
		f.deliverFinding(evidence.Finding{Version: evidence.Version2, Member: 1, InfoHash: model.InfoHash{torrent}, WindowStartMs: f.NowMs, Excused: bytes})
	}
	f.excuseOn(1, 8*mebibyte, 1)
	f.releaseTorrent(1, 1)
	f.claim(1, 1000*mebibyte, 1000*mebibyte)
	f.excuseOn(3, 4*mebibyte, 3)
	f.holdFor(model.InfoHash{2}, 4*mebibyte, evidence.HoldOwnTransfer)
	excuse(3, -4*mebibyte)
	excuse(3, 4*mebibyte)
	if sums := f.byTorrent(); sums[model.InfoHash{2}].Credited != 0 || sums[model.InfoHash{3}].Credited != 4*mebibyte {
		t.Errorf("an own transfer has %+v, and the excused claim %+v", sums[model.InfoHash{2}].Amounts, sums[model.InfoHash{3}].Amounts)
	}
	if f.excuseOn(1, mebibyte, 1); f.byTorrent()[model.InfoHash{1}].Credited != 9*mebibyte {
		t.Errorf("a later excused claim is not paid: %+v", f.byTorrent()[model.InfoHash{1}].Amounts)
	}
	f.wantReplay()
}

func TestARevocationUnderObservePaysItsBytesUnderTheOtherStagesToo(t *testing.T) {
	f := startWithTransfers(t)
	f.revise(func(p *model.Policy) { p.Enforcement = model.EnforceObserve })
	f.deliverClaim(&deniedClaim{torrent: 1, bytes: 4 * mebibyte, denied: 3 * mebibyte, host: 1})
	f.revoke(1)
	var underHold Restaged
	history := f.wholeHistory()
	for _, step := range history.Steps {
		if err := underHold.Take(step, history.Policies, model.EnforceHold); err != nil {
			t.Fatal(err)
		}
	}
	if got := underHold.Withheld(); got != mebibyte {
		t.Errorf("under hold, %d bytes would be withheld", got)
	}
}

func TestTwoRevokedMachinesPayTheBytesThatBothDeniedOnce(t *testing.T) {
	f := startWithTransfers(t)
	finding := f.finding(1, 3*mebibyte, 0)
	finding.Hosts = []evidence.HostObservation{{Host: 1, Denied: 3 * mebibyte}, {Host: 2, Denied: 3 * mebibyte}}
	f.deliverFinding(finding)
	f.revoke(1)
	f.deliverClaim(&deniedClaim{torrent: 4, bytes: 8 * mebibyte})
	if f.revoke(2); call(f, GetMember, 1).Credited != 3*mebibyte {
		t.Errorf("%d bytes are credited", call(f, GetMember, 1).Credited)
	}
	f.wantReplay()
}

func TestReleasedBytesOfMergedHoldsAreNotPaidAgain(t *testing.T) {
	for name, again := range map[string]func(*fixture, []*deniedClaim){
		"a revocation": func(f *fixture, _ []*deniedClaim) { f.revoke(1) },
		"late backing": func(f *fixture, claims []*deniedClaim) {
			for _, c := range claims {
				f.backLate(c, c.bytes)
			}
		},
	} {
		f := startWithTransfers(t)
		for n := range holdsMax {
			f.holdFor(model.InfoHash{9, byte(n)}, 1000, evidence.HoldWaiting)
		}
		var claims []*deniedClaim
		for range 3 {
			claims = append(claims, &deniedClaim{torrent: 1, bytes: mebibyte, denied: mebibyte, host: 1})
			f.deliverClaim(claims[len(claims)-1])
		}
		f.releaseTorrent(1, 1)
		f.deliverClaim(&deniedClaim{torrent: 1, bytes: 8 * mebibyte})
		if again(f, claims); call(f, GetMember, 1).Credited != 3*mebibyte {
			t.Errorf("after %s, %d bytes are credited", name, call(f, GetMember, 1).Credited)
		}
		f.wantReplay()
	}
}
