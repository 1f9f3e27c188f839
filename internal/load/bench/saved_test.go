package bench

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestASavedPopulationGoesOnAndMayGainAStorm(t *testing.T) {
	options := small()
	options.Population = filepath.Join(t.TempDir(), "population")
	first, err := openPopulation(options)
	if err != nil || first.continued {
		t.Fatalf("without a file: %v, continued %v", err, first.continued)
	}
	longest := strings.Repeat("x", 100)
	first.keepID(7, longest)
	first.peers[3].uploaded, first.restarts, first.witnessHosts = 5, 2, 3
	first.debts[4].trade(1, 9)
	if err := first.save(); err != nil {
		t.Fatal(err)
	}

	options.StormPeers = 30
	second, err := openPopulation(options)
	if err != nil {
		t.Fatal(err)
	}
	if !second.continued || second.restarts != 2 || second.witnessHosts != 3 || !slices.Equal(second.peers[:second.stormFrom], first.peers) {
		t.Error("the residents differ from those saved")
	}
	if owed, id := second.debts[4].trade(2, 0), string(second.appendID(nil, 7)); owed != 9 || id != "&trackerid="+longest {
		t.Errorf("%d pieces are owed, and the long id is %q", owed, id)
	}
	if err := second.save(); err != nil {
		t.Fatal(err)
	}
	for _, options.StormPeers = range []int{0, 30} { // its peers have totals, so they stay
		if third, err := openPopulation(options); err != nil || len(third.peers) != options.Peers+30 {
			t.Errorf("with --storm-peers %d: %v", options.StormPeers, err)
		}
	}

	options.Seed++
	if _, err := openPopulation(options); err == nil || !strings.Contains(err.Error(), "the flags ask for") {
		t.Errorf("with another seed: %v", err)
	}
	options.Seed--
	if err := os.Truncate(options.Population, 2000); err != nil {
		t.Fatal(err)
	}
	if _, err := openPopulation(options); err == nil {
		t.Error("a file that was cut short was taken")
	}
}
