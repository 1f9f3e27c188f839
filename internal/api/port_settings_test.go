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
		if _, err := directory.NotePortSettings.Call(s.Service.Cluster, fsm.Directory, &directory.PortSettings{Node: node, Newest: retired, Names: names}); err != nil {
			t.Fatal(err)
		}
	}
	err := s.Service.Round()
	if lost := s.Service.Directory.PortSettings().LostBy(&directory.PortSettings{Node: added}); err != nil || !slices.Equal(lost, tls) {
		t.Errorf("the new node has lost %v, with the error %v", lost, err)
	}
}
