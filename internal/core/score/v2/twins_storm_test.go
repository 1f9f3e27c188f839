package v2

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Each test here has two stories that no tracker can tell apart, and checks that the answer is safe in both.

const twinSize = 1 << 30

// claimsOf has every member report at the end of the first window.
func claimsOf(reports []Report) (claims []evidence.Claim) {
	for _, r := range reports {
		claims = append(claims, evidence.Claim{
			Member: r.Member, Period: model.Period{FromMs: firstMs, ToMs: firstMs + windowMs},
			Uploaded: r.Uploaded, Downloaded: r.Downloaded, LeftBefore: r.Downloaded, UpPercent: 100, DownPercent: 100,
		})
	}
	return claims
}

// playStorm returns what each member is paid in the end. served, if set, says who sends a witness a piece at once.
func playStorm(t *testing.T, claims []evidence.Claim, served func(model.MemberID) bool) map[model.MemberID]int64 {
	h, record := &history{size: twinSize, claims: claims}, &evidence.Storm{StartMs: firstMs, Toured: true}
	for i := range claims {
		member := claims[i].Member
		if record.Members = append(record.Members, member); served != nil && served(member) {
			h.reports = append(h.reports, evidence.Observation{Session: 1, Host: 7, Member: member, Period: during(0, 0), Received: 1, Verified: 1, TakeBytes: twinSize, Tour: true})
		}
	}
	var result evidence.Result
	paid := map[model.MemberID]int64{}
	for n := range int64(closedAgeMax) {
		in := h.inputs(n, result.ScorerState)
		if in.Audited = served != nil; n == 0 {
			in.Storm = record
		}
		for _, member := range Members(in) {
			in.Priors = append(in.Priors, evidence.Prior{Member: member, EverVerified: served != nil && served(member)})
		}
		result = mustScore(t, in)
		for i := range result.Findings {
			paid[result.Findings[i].Member] += result.Findings[i].Backed + result.Findings[i].Released
		}
	}
	return paid
}

// fanOut has each of the first members send copies to as many of the next, in a crowd that member 1000 begins.
func fanOut(members, copies model.MemberID) (sent []Sent) {
	for member := model.MemberID(1); member <= members; member++ {
		from := (member - 1) / copies
		if from == 0 {
			from = 1000
		}
		sent = append(sent, Sent{from, member, twinSize})
	}
	return sent
}

// No witness gets a piece. Either the crowd is honest and two seeders are fakers, or those sent 20 copies, and five of the crowd invented theirs.
func TestFakeSeedersHoldHonestUploadInASmallStormWithFewAudits(t *testing.T) {
	honest := Story{Sent: fanOut(200, 4), Invented: []Report{{Member: 1001, Uploaded: 10 * twinSize}, {Member: 1002, Uploaded: 10 * twinSize}}}
	twin := Story{Sent: slices.Clone(honest.Sent)}
	for i := range twin.Sent {
		if sent := &twin.Sent[i]; sent.From >= 45 && sent.From < 50 {
			twin.Invented = append(twin.Invented, Report{Member: sent.From, Uploaded: sent.Bytes})
			sent.From = 1001 + sent.To%2
		}
	}
	paid := playStorm(t, claimsOf(Twins(t, 45, honest, twin)), func(model.MemberID) bool { return false })
	for member := model.MemberID(1); member < 50; member++ {
		if paid[member] != twinSize {
			t.Errorf("member %d is paid %d MiB, and was charged 1,024", member, paid[member]>>20)
		}
	}
	if paid[1001]+paid[1002] > 0 {
		t.Errorf("the seeders are paid %d MiB", (paid[1001]+paid[1002])>>20)
	}
}

// Member 2 neither takes a witness's call nor makes one. Either its leechers vanished like some others', or it has no data.
func TestKnownBugAStormHoldsTheSurplusOfMembersThatNoWitnessReaches(t *testing.T) {
	const unreached = 2
	honest := Story{Sent: fanOut(200, 4)}
	for from := model.MemberID(50); from < 70; from++ {
		honest.Sent = append(honest.Sent, Sent{From: from, Bytes: twinSize})
	}
	twin := Story{Sent: slices.Clone(honest.Sent), Invented: []Report{{Member: unreached, Uploaded: 4 * twinSize}}}
	honest.Sent = append(honest.Sent, Sent{From: unreached, Bytes: 4 * twinSize})
	for _, story := range []*Story{&honest, &twin} {
		for i := range story.Sent {
			if sent := &story.Sent[i]; sent.From == unreached && sent.To != 0 {
				sent.From = 1000
			}
		}
	}
	claims := claimsOf(Twins(t, unreached, honest, twin))
	paid := playStorm(t, claims, func(member model.MemberID) bool { return member != unreached })[unreached]
	knownbug.ExpectUnsized(t, paid > 3*twinSize, "the honest member is paid %d MiB of 4,096", paid>>20)
	if paid != twinSize {
		t.Errorf("it is paid %d MiB, and was charged 1,024", paid>>20)
	}
	if paid := playStorm(t, claims, func(model.MemberID) bool { return true })[unreached]; paid <= 3*twinSize {
		t.Errorf("with a piece it is paid %d MiB of 4,096", paid>>20)
	}
}

// A tenth of the leechers report no download. Either they hide it, or they are puppets, and ten old seeders invent that tenth.
func TestALargeStormWithoutWitnessesShortsItsSeeders(t *testing.T) {
	const members, seeders, firstSeeder = 400, 10, 1001
	honest, twin := Story{Sent: fanOut(members, 2)}, Story{Sent: fanOut(members, 2)}
	for n := range model.MemberID(members / 10) {
		honest.Sent = append(honest.Sent, Sent{From: firstSeeder + n%seeders, Bytes: twinSize})
		twin.Invented = append(twin.Invented, Report{Member: firstSeeder + n%seeders, Uploaded: twinSize})
	}
	claims := claimsOf(Twins(t, firstSeeder, honest, twin))
	for n := range model.MemberID(members / 10) {
		claims = append(claims, evidence.Claim{Member: 2000 + n, Period: claims[0].Period, LeftBefore: twinSize, DownPercent: 100})
	}
	var all, toSeeders int64
	for member, bytes := range playStorm(t, claims, nil) {
		if all += bytes; member >= firstSeeder {
			toSeeders += bytes
		}
	}
	if all > members*twinSize*102/100 || all-toSeeders < members*twinSize*9/10 || toSeeders > members/50*twinSize {
		t.Errorf("%d copies are paid for %d, and %d of them to the seeders", all/twinSize, members, toSeeders/twinSize)
	}
}

// Its leecher reported to the tracker from which the site moved, or to a cluster that a restore replaced. Or there was none.
func TestUploadWhoseDownloadWasLostStaysHeld(t *testing.T) {
	reports := Twins(t, 1, Story{Sent: []Sent{{From: 1, Bytes: twinSize}}}, Story{Invented: []Report{{Member: 1, Uploaded: twinSize}}})
	h := &history{size: twinSize, claims: claimsOf(reports)}
	h.claims[0].Period = during(0, 12)
	findings := h.follow(t, 80, func(_ int64, in *evidence.Inputs) { in.Outages = []model.Period{during(0, 11)} })
	var explained int64
	for i := range findings {
		explained += findings[i].Explained
	}
	if bytes, _ := paid(findings); bytes != 0 || explained != twinSize {
		t.Errorf("%d MiB are backed, and %d are held with an innocent cause", bytes>>20, explained>>20)
	}
}

// Staff revoked a watch's machine before the window was final. Seventeen seeders served it, or it vouched for seventeen fakers.
func TestKnownBugARevokedWatchInACrowdPaysNobody(t *testing.T) {
	const seeders, each = evidence.TakersMax + 1, 8 << 20
	var honest, twin Story
	h := &history{size: twinSize}
	for member := model.MemberID(1); member <= seeders; member++ {
		honest.Sent, twin.Invented = append(honest.Sent, Sent{From: member, Bytes: each}), append(twin.Invented, Report{Member: member, Uploaded: each})
		h.reports = append(h.reports, evidence.Observation{
			Session: 1, Host: 7, Member: member, Period: during(0, 0), Received: each, Verified: each, TakeBytes: seeders * each,
		})
	}
	h.claims = claimsOf(Twins(t, 1, honest, twin))
	findings := h.follow(t, 1, func(_ int64, in *evidence.Inputs) { in.Policy.RevokedHosts = []model.HostID{7} })
	credited, _ := paid(findings)
	knownbug.ExpectUnsized(t, credited > 0, "an honest seeder is paid %d bytes", credited)
	owed := slices.ContainsFunc(findings[0].Hosts, func(host evidence.HostObservation) bool { return host.Denied > 0 })
	if credited != 0 || owed || findings[0].Explained != each {
		t.Errorf("the first has %+v", findings[0])
	}
}
