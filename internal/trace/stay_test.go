package trace

import (
	"iter"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAWitnessCanNameItsStayAndItsFirstNumber(t *testing.T) {
	head := `{"at":9,"witness":"w","info_hash":"` + strings.Repeat("ab", 20) + `",`
	join := head + `"type":"witness_join","ip":"192.0.2.1","port":1,"peer_id":"` + strings.Repeat("cd", 20) + `",`
	report := head + `"type":"witness_report","from":1,"to":2,"peers":[{"peer_id":"` + strings.Repeat("ef", 20) + `","ip":"192.0.2.2","received":1}],"seq":7,`
	for text, want := range map[string]struct {
		name, problem string
		seq           uint64
	}{
		join + `"stay":"a"}`:                                {name: model.NameOfStay("w", "a")},
		report + `"stay":"a"}`:                              {name: model.NameOfStay("w", "a"), seq: 7},
		report + `"first_seq":7}`:                           {name: "w", seq: 1},
		report + `"first_seq":0}`:                           {name: "w", seq: 8},
		report + `"first_seq":8}`:                           {problem: "first_seq"},
		report + `"stay":5}`:                                {problem: "stay"},
		join + `"stay":"a","assignment":3}`:                 {problem: "stay"},
		join + `"stay":"` + strings.Repeat("s", 127) + `"}`: {problem: "stay"},
	} {
		next, stop := iter.Pull2(Lines(strings.NewReader(text)))
		line, err, _ := next()
		stop()
		switch {
		case want.problem != "" || err != nil:
			if err == nil || want.problem == "" || !strings.Contains(err.Error(), want.problem) {
				t.Errorf("%s: got the error %v", text, err)
			}
		case line.Witness.Witness != want.name || want.seq != 0 && line.Witness.Report.Seq != want.seq:
			t.Errorf("%s: got %+v", text, line.Witness)
		}
	}
}
