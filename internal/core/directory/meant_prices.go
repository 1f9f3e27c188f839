package directory

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// PairRevision names the multipliers that a pair has had.
type PairRevision struct {
	Pair
	Revision model.PriceRevision
}

// Code implements codec.Value.
func (p *PairRevision) Code(c *codec.Coder) {
	p.Member.Code(c)
	p.InfoHash.Code(c)
	p.Revision.Code(c)
}

// MeantRequest asks for up to SubjectsPageMax prices. The multipliers that were both set and replaced within Blunder are mistaken.
type MeantRequest struct {
	Blunder model.Period
	Prices  []PairRevision
}

// Code implements codec.Value.
func (r *MeantRequest) Code(c *codec.Coder) {
	r.Blunder.Code(c)
	codec.Slice(c, &r.Prices)
}

// Mistake is the multiplier that some bytes were given, and the one that they would have had without a blunder. Both may be the same.
type Mistake struct{ Given, Meant model.Percent }

// Mistakes has those of both directions.
type Mistakes struct{ Up, Down Mistake }

// Code implements codec.Value.
func (m *Mistakes) Code(c *codec.Coder) {
	for _, percent := range [...]*model.Percent{&m.Up.Given, &m.Up.Meant, &m.Down.Given, &m.Down.Meant} {
		codec.Uint(c, percent)
	}
}

// ReadMistakes returns the Mistakes of each price.
var ReadMistakes = fsm.Query(243, func(d *Directory, r *MeantRequest) (list codec.List[Mistakes, *Mistakes], err error) {
	if len(r.Prices) > SubjectsPageMax {
		return nil, fsm.Refuse(fsm.Invalid, "more than %d prices are asked for", SubjectsPageMax)
	}
	known := map[Subject]priceHistory{}
	for _, price := range r.Prices {
		var given, meant [3][]values
		for i, subject := range price.subjects() {
			if _, found := known[subject]; !found {
				if known[subject], err = d.priceHistory(subject, r.Blunder); err != nil {
					return nil, err
				}
			}
			given[i], meant[i] = []values{d.valuesOf(subject)}, []values{d.valuesOf(subject)}
			known[subject].rewind(subject, price.Revision, &given[i][0], &meant[i][0])
		}
		was, right := d.combinedTerms(given)[0], d.combinedTerms(meant)[0]
		list = append(list, Mistakes{Mistake{was.UpPercent, right.UpPercent}, Mistake{was.DownPercent, right.DownPercent}})
	}
	return list, nil
}).Since(model.Level(model.PriceRevisions))

// priceHistory has the former values of each of a subject's multipliers, oldest first.
type priceHistory map[string][]formerValue

type formerValue struct {
	given, meant string
	replacedBy   uint64 // the number of that edit
	inBlunder    bool   // says that the edit was
}

// priceHistory puts in place of each mistaken value the one from before the blunder. A row that came with
// a mistake has none, and gets the one that it ended the blunder with.
func (d *Directory) priceHistory(subject Subject, blunder model.Period) (priceHistory, error) {
	history, added := priceHistory{}, false
	err := d.scanEdits(subject, 1, func(number uint64, row *editRow) {
		inBlunder := row.atMs >= blunder.FromMs && row.atMs <= blunder.ToMs
		for _, edit := range row.edits {
			if added = added || inBlunder && edit.Field == FieldAdded; !edit.SetsPrice() || row.act == 0 {
				continue
			}
			history[edit.Field] = append(history[edit.Field], formerValue{edit.Old, edit.Old, number, inBlunder})
			former := history[edit.Field]
			switch last := len(former) - 1; {
			case !inBlunder:
			case added && !IsPlain(former[0].given):
				for i := range former {
					former[i].meant = edit.New
				}
			case last > 0 && former[last-1].inBlunder:
				former[last].meant = former[last-1].meant
			}
		}
	})
	return history, err
}

// IsPlain reports whether the text of a multiplier is that which a new row has by default.
func IsPlain(text string) bool { return text == "100" || text == "false" }

// rewind takes two copies of a subject's present values back to a revision.
func (h priceHistory) rewind(subject Subject, revision model.PriceRevision, given, meant *values) {
	meantFields := meant.fields(subject)
	for i, f := range given.fields(subject) {
		if then := slices.IndexFunc(h[f.name], func(v formerValue) bool { return v.replacedBy > uint64(revision) }); then >= 0 {
			f.set(h[f.name][then].given)
			meantFields[i].set(h[f.name][then].meant)
		}
	}
}
