package api_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestARetiredNodeHidesNoSettingThatANewOneLacks(t *testing.T) {
	const retired, added = 8, 9
	s, tls := start(t), []string{"tls"}
	for node, names := range map[uint64][]string{1: tls, retired: nil} {
		if _, err := directory.NotePortSettings.Call(s.Service.Cluster, fsm.Directory, &directory.PortSettings{Node: node, Names: names}); err != nil {
			t.Fatal(err)
		}
	}
	err := s.Service.Round()
	if lost := s.Service.Directory.PortSettings().LostBy(&directory.PortSettings{Node: added}); err != nil || !slices.Equal(lost, tls) {
		t.Errorf("the new node has lost %v, with the error %v", lost, err)
	}
}

func TestANodeThatStartsLongAfterItWasAddedNeedsTheOthersSettings(t *testing.T) {
	s, tls := start(t), []string{"tls"}
	for _, roster := range [][]uint64{{1, 3}, {1, 2, 3, 4}} { // node 1 restarts once two more have been added
		if _, err := directory.NotePortSettings.Call(s.Service.Cluster, fsm.Directory, &directory.PortSettings{Node: 1, Founders: roster, Names: tls}); err != nil {
			t.Fatal(err)
		}
	}
	for node, want := range map[uint64][]string{2: tls, 3: nil, 4: tls} {
		if lost := s.Service.Directory.PortSettings().LostBy(&directory.PortSettings{Node: node}); !slices.Equal(lost, want) {
			t.Errorf("node %d has lost %v, want %v", node, lost, want)
		}
	}
}
