package v2

// accountPool is the memory into which one window's accounts after another's are decoded. They are
// most of a state, and nothing that a window returns points to them.
type accountPool struct {
	accounts []account
	used     int
}

// take returns so many zero accounts. A nil pool allocates them.
func (p *accountPool) take(n int) []account {
	switch {
	case n == 0:
		return nil
	case p == nil || n > keptMembersMax:
		return make([]account, n)
	case p.used+n > len(p.accounts):
		p.accounts, p.used = make([]account, min(2*(p.used+n), keptMembersMax)), 0
	}
	p.used += n
	taken := p.accounts[p.used-n : p.used : p.used]
	clear(taken)
	return taken
}
