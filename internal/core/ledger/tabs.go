package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
)

// tab is the part of an account that usage reads and adds to. Usage comes several times as often as
// a finding, so it changes the tab in place, and the account's encoding is behind until the next save.
// Whatever decodes an account adds the tab. So no result or snapshot shows which members have one.
type tab struct {
	Amounts
	chargedMillionths int64
	snatches          int64
	stake             storage.Stake
}

func (a *Account) tab() tab {
	return tab{a.amounts(), a.chargedMillionths, a.Snatches, a.Storage.Stake()}
}

// addTo brings an account up to date.
func (t *tab) addTo(a *Account) {
	a.Claimed, a.Downloaded, a.Charged, a.SeededMs = t.Claimed, t.Downloaded, t.Charged, t.SeededMs
	a.chargedMillionths, a.Snatches = t.chargedMillionths, t.snatches
	a.Storage.Raise(&t.stake)
}

func (t *tab) download(amount int64, percent model.Percent) {
	t.Downloaded = model.Add(t.Downloaded, amount)
	t.charge(amount, percent)
}

func (t *tab) charge(amount int64, percent model.Percent) {
	millionths := t.chargedMillionths + amount%model.Million*percent.Millionths()
	t.Charged = model.Add(model.Add(t.Charged, percent.Of(amount-amount%model.Million)), millionths/model.Million)
	t.chargedMillionths = millionths % model.Million
}

// tabs has one for each member that has had usage since the last restore. They lie in pages, so that none ever moves.
type tabs struct {
	pages []*[tabsPerPage]tab
	count uint32
}

const tabsPerPage = 128

// at takes a number from add.
func (t *tabs) at(number uint32) *tab {
	return &t.pages[(number-1)/tabsPerPage][(number-1)%tabsPerPage]
}

func (t *tabs) add(added tab) (number uint32) {
	if t.count%tabsPerPage == 0 {
		t.pages = append(t.pages, new([tabsPerPage]tab))
	}
	t.count++
	*t.at(t.count) = added
	return t.count
}

func (t *tabs) clone(pause pause) tabs {
	pages := make([]*[tabsPerPage]tab, len(t.pages))
	for i, page := range t.pages {
		pause.call()
		pages[i] = new(*page)
	}
	return tabs{pages, t.count}
}

// openTab returns a member's row and tab, and adds those that it lacks.
func (s *Shard) openTab(member model.MemberID) (*row, *tab) {
	t := &s.accounts
	r := t.find(member)
	if r == nil {
		s.account = Account{Member: member}
		s.encodeRecord(&s.account.Record)
		r = t.put(&s.account, s.encodedRecord)
	}
	if r.tab == 0 {
		t.totalsAt(r, &t.decoded)
		r.tab = t.tabs.add(t.decoded.tab())
	}
	return r, t.tabs.at(r.tab)
}

// changeStorage lets a row's storage tally be changed, of an account whose record has only its totals.
// The caller must then call changed.
func (s *Shard) changeStorage(r *row, change func(*Account)) {
	t, account := &s.accounts, &s.account
	rest := t.totalsAt(r, account)
	change(account)
	t.put(account, t.recordWith(account, rest))
}
