package directory

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// PriceSpan is a time in which a pair's upload had one price.
type PriceSpan struct {
	model.Period
	// Given is that price in millionths, and Meant what it would have been without the blunder.
	Given int64
	Meant PriceRange
}

// Code implements codec.Value.
func (s *PriceSpan) Code(c *codec.Coder) {
	for _, n := range []*int64{&s.FromMs, &s.ToMs, &s.Given, &s.Meant.Least, &s.Meant.Most} {
		codec.Int(c, n)
	}
}

// Mistaken reports whether the price was other than any that was meant.
func (s *PriceSpan) Mistaken() bool { return s.Given < s.Meant.Least || s.Given > s.Meant.Most }

// PriceSpans is oldest first, and covers the request's Around.
type PriceSpans = codec.List[PriceSpan, *PriceSpan]

// ReadPriceSpans returns the PriceSpans of each pair.
var ReadPriceSpans = fsm.Query(64, func(d *Directory, r *PriceRequest) (list codec.List[PriceSpans, *PriceSpans], _ error) {
	if len(r.Pairs) > SubjectsPageMax {
		return nil, fsm.Refuse(fsm.Invalid, "more than %d pairs are asked for", SubjectsPageMax)
	}
	known, knownDuring := map[Subject]pastValues{}, map[Subject]pastValues{}
	for _, pair := range r.Pairs {
		_, meant, err := d.pastOfPair(pair, &PriceRequest{Blunder: r.Blunder, Around: r.Blunder}, knownDuring)
		if err == nil {
			_, _, err = d.pastOfPair(pair, r, known)
		}
		if err != nil {
			return nil, err
		}
		list = append(list, d.priceSpans(pair, r.Around, known, meant))
	}
	return list, nil
})

// priceSpans puts the values that each subject was meant to have in the place of its mistaken ones.
func (d *Directory) priceSpans(pair Pair, around model.Period, known map[Subject]pastValues, meant [3][]values) (spans PriceSpans) {
	endsMs := map[uint64]int64{}
	for _, subject := range pair.subjects() {
		for _, s := range known[subject].spans {
			endsMs[s.untilEntry] = s.untilMs
		}
	}
	fromMs := around.FromMs
	for _, entry := range slices.Sorted(maps.Keys(endsMs)) {
		var given, right [3][]values
		for i, subject := range pair.subjects() {
			for _, s := range known[subject].spans {
				if s.untilEntry < entry {
					break
				}
				if given[i], right[i] = []values{s.values}, []values{s.values}; s.mistaken {
					right[i] = meant[i]
				}
			}
		}
		spans = append(spans, PriceSpan{model.Period{FromMs: fromMs, ToMs: endsMs[entry]}, d.pricesOf(given).Up.Most, d.pricesOf(right).Up})
		if fromMs = endsMs[entry]; fromMs > around.ToMs {
			break
		}
	}
	return spans
}
