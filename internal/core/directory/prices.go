package directory

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ReadAround returns the period that holds the start of every window in which bytes that were priced during a blunder can lie.
// No later change moves it, so every repricing of the blunder looks at the same windows. It leaves out those from
// before edits were kept, since their multipliers are unknown.
var ReadAround = fsm.Query(62, func(d *Directory, blunder *model.Period) (model.Period, error) {
	longest, passed := model.Policy{}, false
	err := d.scanEdits(Subject{}, 1, func(_ uint64, row *editRow) {
		for _, edit := range row.edits {
			if edit.Field != fieldInterval || passed {
				continue
			}
			var old model.Policy
			field{value: &old.IntervalMs}.set(edit.Old)
			if passed = row.atMs > blunder.ToMs; row.atMs+shorteningMs(&old) >= blunder.FromMs {
				longest.IntervalMs = max(longest.IntervalMs, old.IntervalMs)
			}
		}
	})
	if !passed {
		longest.IntervalMs = max(longest.IntervalMs, d.policy.AnnounceIntervalMs())
	}
	marginMs := d.policy.WindowMs + longest.DueAfterMs()
	return model.Period{FromMs: max(blunder.FromMs-marginMs, d.log.editsFromMs), ToMs: blunder.ToMs + marginMs}, err
}).Since(model.Level4)

// PriceRequest asks what members' bytes would have been worth without a blunder.
type PriceRequest struct {
	// Blunder covers the mistaken multipliers, which are those that were both set and replaced within it.
	Blunder model.Period
	// Around is the time in which the bytes may have been priced.
	Around model.Period
	// Pairs has up to SubjectsPageMax.
	Pairs []Pair
}

// Pair is a member on a torrent.
type Pair struct {
	Member   model.MemberID
	InfoHash model.InfoHash
}

// Code implements codec.Value.
func (r *PriceRequest) Code(c *codec.Coder) {
	r.Blunder.Code(c)
	r.Around.Code(c)
	codec.SliceOf(c, &r.Pairs, func(c *codec.Coder, p *Pair) {
		p.Member.Code(c)
		p.InfoHash.Code(c)
	})
}

// PriceRange is the least and the most that a byte was worth, in millionths.
type PriceRange struct{ Least, Most int64 }

// AnyPrice is the range that allows every price.
var AnyPrice = PriceRange{Most: math.MaxInt64}

func (r *PriceRange) include(percent model.Percent) {
	r.Least, r.Most = min(r.Least, percent.Millionths()), max(r.Most, percent.Millionths())
}

// Prices is a pair's prices but for the blunder. Each range is unlimited unless the blunder went beyond it.
type Prices struct{ Up, Down PriceRange }

// Code implements codec.Value.
func (p *Prices) Code(c *codec.Coder) {
	for _, n := range []*int64{&p.Up.Least, &p.Up.Most, &p.Down.Least, &p.Down.Most} {
		codec.Int(c, n)
	}
}

// ReadPrices returns the Prices of each pair.
var ReadPrices = fsm.Query(61, func(d *Directory, r *PriceRequest) (list codec.List[Prices, *Prices], _ error) {
	if len(r.Pairs) > SubjectsPageMax {
		return nil, fsm.Refuse(fsm.Invalid, "more than %d pairs are asked for", SubjectsPageMax)
	}
	known := map[Subject]pastValues{}
	for _, pair := range r.Pairs {
		all, meant, err := d.pastOfPair(pair, r, known)
		if err != nil {
			return nil, err
		}
		given, prices := d.pricesOf(all), d.pricesOf(meant)
		if given.Up == prices.Up {
			prices.Up = AnyPrice
		}
		if given.Down == prices.Down {
			prices.Down = AnyPrice
		}
		list = append(list, prices)
	}
	return list, nil
}).Since(model.Level4)

// Percents is a list of multipliers.
type Percents []model.Percent

// Code implements codec.Value.
func (p *Percents) Code(c *codec.Coder) {
	codec.SliceOf(c, (*[]model.Percent)(p), codec.Uint[model.Percent])
}

// ReadLowestCharges returns each pair's lowest multiplier of download in the request's Around.
var ReadLowestCharges = fsm.Query(63, func(d *Directory, r *PriceRequest) (lowest Percents, _ error) {
	if len(r.Pairs) > SubjectsPageMax {
		return nil, fsm.Refuse(fsm.Invalid, "more than %d pairs are asked for", SubjectsPageMax)
	}
	known := map[Subject]pastValues{}
	for _, pair := range r.Pairs {
		if _, _, err := d.pastOfPair(pair, r, known); err != nil {
			return nil, err
		}
		byCharge := func(a, b model.Terms) int { return cmp.Compare(a.DownPercent.Millionths(), b.DownPercent.Millionths()) }
		lowest = append(lowest, slices.MinFunc(d.offeredTerms(pair, known), byCharge).DownPercent)
	}
	return lowest, nil
})

func (p Pair) subjects() [3]Subject {
	return [3]Subject{{}, {Member: p.Member}, TorrentSubject(p.InfoHash)}
}

// offeredTerms returns a pair's terms just before each change of them, and today.
func (d *Directory) offeredTerms(pair Pair, known map[Subject]pastValues) (offered []model.Terms) {
	for own, changed := range pair.subjects() {
		for _, moment := range known[changed].spans {
			var then [3][]values
			for i, subject := range pair.subjects() {
				for _, s := range known[subject].spans {
					if s.untilMs >= moment.untilMs {
						then[i] = []values{s.values}
					}
				}
			}
			then[own] = []values{moment.values} // which may have begun and ended in one millisecond
			offered = append(offered, d.combinedTerms(then)...)
		}
	}
	return offered
}

// pastOfPair returns the site's, the member's and the torrent's pastValues. known remembers them.
func (d *Directory) pastOfPair(pair Pair, r *PriceRequest, known map[Subject]pastValues) (all, meant [3][]values, err error) {
	for i, subject := range pair.subjects() {
		if _, found := known[subject]; !found && err == nil {
			known[subject], err = d.pastValues(subject, r)
		}
		all[i], meant[i] = known[subject].all, known[subject].meant
	}
	return all, meant, err
}

// pastValues is the different prices that a subject has had.
type pastValues struct {
	all, meant []values
	spans      []span // newest first
}

// span is the values that a subject has had until a time.
type span struct {
	values  values
	untilMs int64
	// untilEntry is the number of the entry that replaced them, which orders the changes of one millisecond.
	untilEntry uint64
	// mistaken says that they were both set and replaced within the blunder.
	mistaken bool
}

var priceFields = []string{"up_percent", "down_percent", "freeleech", "neutral", "best_multiplier", "site_replaces", "owner_up_percent", "owner", FieldAdded}

// SetsPrice reports whether the edit is of a multiplier.
func (e *Edit) SetsPrice() bool {
	return e.Field != FieldAdded && slices.Contains(priceFields, e.Field)
}

// hasOwnPrice reports whether a member or a torrent has other than plain multipliers.
func (v *values) hasOwnPrice(subject Subject) bool {
	plain := Multipliers{100, 100}
	if subject.isTorrent {
		return v.torrent.Multipliers != plain || v.torrent.Freeleech || v.torrent.Neutral
	}
	return v.exists && v.member.Multipliers != plain
}

// pastValues goes back from a subject's present values through its edits.
func (d *Directory) pastValues(subject Subject, r *PriceRequest) (past pastValues, _ error) {
	rows, numbers := []editRow{{atMs: math.MinInt64}}, []uint64{0}
	err := d.scanEdits(subject, 1, func(number uint64, row *editRow) {
		row.edits = slices.DeleteFunc(row.edits, func(e Edit) bool { return !slices.Contains(priceFields, e.Field) })
		if len(row.edits) > 0 && row.atMs >= r.Around.FromMs {
			rows, numbers = append(rows, *row), append(numbers, number)
		}
	})
	untilMs, untilEntry, then := int64(math.MaxInt64), uint64(math.MaxUint64), map[string]string{}
	var firstMeant values
	for i, row := range slices.Backward(rows) {
		v := d.valuesOf(subject)
		for _, f := range v.fields(subject) {
			if text, changed := then[f.name]; changed {
				f.set(text)
			}
		}
		mistaken := row.atMs >= r.Blunder.FromMs && untilMs <= r.Blunder.ToMs
		past.spans = append(past.spans, span{v, untilMs, untilEntry, mistaken})
		add := func(list *[]values) {
			same := func(other values) bool { return len(editsBetween(subject, v, other)) == 0 }
			if row.atMs <= r.Around.ToMs && !slices.ContainsFunc(*list, same) {
				*list = append(*list, v)
			}
		}
		if add(&past.all); !mistaken {
			add(&past.meant)
			firstMeant = v
		}
		if slices.ContainsFunc(row.edits, func(e Edit) bool { return e.Field == FieldAdded }) {
			break
		}
		for _, edit := range row.edits {
			then[edit.Field] = edit.Old
		}
		untilMs, untilEntry = row.atMs, numbers[i]
	}
	// A subject that came with a mistake should have had what replaced that, however much later.
	if len(past.meant) == 0 && len(past.all) > 0 {
		past.meant = []values{firstMeant}
	}
	return past, err
}

func (d *Directory) pricesOf(past [3][]values) Prices {
	prices := Prices{PriceRange{Least: math.MaxInt64}, PriceRange{Least: math.MaxInt64}}
	for _, terms := range d.combinedTerms(past) {
		prices.Up.include(terms.UpPercent)
		prices.Down.include(terms.DownPercent)
	}
	return prices
}

// combinedTerms tries every combination of the site's, the member's and the torrent's values.
func (d *Directory) combinedTerms(past [3][]values) (all []model.Terms) {
	then := state{policy: d.policy}
	for _, site := range past[0] {
		then.settings = Settings{Multipliers: Multipliers{*site.rules.UpPercent, *site.rules.DownPercent}, BestMultiplier: *site.rules.BestMultiplier}
		then.settings.Promotions = Promotions{*site.rules.Promotions.SiteReplaces, *site.rules.Promotions.OwnerUpPercent}
		for i := range past[1] {
			for j := range past[2] {
				all = append(all, then.termsWithoutToken(&past[1][i].member, &past[2][j].torrent))
			}
		}
	}
	return all
}
