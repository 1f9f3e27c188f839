package bench

import (
	"math/rand/v2"
	"testing"
)

func TestADeadNodesShareGoesEvenlyToTheOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var picked [3]int
	for range 6000 {
		picked[pickNode(len(picked), random.IntN, func(node int) bool { return node != 2 })]++
	}
	if picked[2] != 0 || min(picked[0], picked[1]) < 2800 {
		t.Errorf("the nodes got %v", picked)
	}
}
