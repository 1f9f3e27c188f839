package sharing

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestFindingsDependOnNeitherRepeatsNorPauses(t *testing.T) {
	var sightings []Sighting
	for member := range model.MemberID(3000) { // Three members to a home, and the first of every hundred on nine further networks.
		sightings = append(sightings, Sighting{member: member, network: 1000 + uint64(member/3), port: 2000 + uint16(member), rank: 1})
		for i := 0; i < 9 && member%100 == 0; i++ {
			sightings = append(sightings, Sighting{member: member, network: 1e6 + 10*uint64(member) + uint64(i), port: uint16(100 + i), rank: 1})
		}
	}
	var once, often Census
	pauses, random := 0, rand.New(rand.NewPCG(1, 2))
	often.Pause = func() { pauses++ }
	for i, s := range sightings {
		once.Add(s)
		often.Add(s)
		often.Add(sightings[random.IntN(i+1)])
	}
	if often.count != len(sightings) {
		t.Errorf("%d sightings count as %d", len(sightings), often.count)
	}
	passkeys, groups := once.Findings()
	if len(passkeys) != 30 || passkeys[1] != (Passkey{100, 10}) || len(groups) != 1000-30 || !reflect.DeepEqual(groups[0].Members, []model.MemberID{3, 4, 5}) {
		t.Fatalf("found %v and %d groups", passkeys, len(groups))
	}
	if p, g := often.Findings(); !reflect.DeepEqual(p, passkeys) || !reflect.DeepEqual(g, groups) || pauses < 3000 {
		t.Errorf("with repeats and %d pauses it found %d passkeys and %d groups", pauses, len(p), len(g))
	}
}

// BenchmarkAdd has 40,000 members, whose peers have each a port of their own, or one of two clients.
func BenchmarkAdd(b *testing.B) {
	for name, ports := range map[string]int{"own ports": 60_000, "two clients": 2} {
		b.Run(name, func(b *testing.B) {
			var census Census
			random := rand.New(rand.NewPCG(1, 2))
			for b.Loop() {
				member := random.IntN(40_000)
				census.Add(Sighting{member: model.MemberID(member), network: uint64(member), port: uint16(random.IntN(ports))})
			}
		})
	}
}
