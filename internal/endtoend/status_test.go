package endtoend_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

func TestAClusterOfOneOrTwoSaysThatItCannotLoseANode(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 2} {
		cluster := localtest.Start(t, local.Options{Nodes: nodes})
		status, err := api.GetCluster.Call(t.Context(), newSite(t, &cluster.Description).api, &api.None{})
		if err != nil || !status.Ready || status.CanLoseANode {
			t.Errorf("%d nodes: ready is %v and can_lose_a_node %v, %v", nodes, status.Ready, status.CanLoseANode, err)
		}
	}
}
