package oracle

// zone is a set of values for a few totals, as a difference bound matrix: total i less total j is at most z[i][j].
// Every bound is as tight as the others allow. The zero value has all totals equal.
type zone [totals][totals]int64

// The totals are those at the launch and at present, and then the one at which each tier's counter began.
const (
	launch = iota
	present
	firstCounter
	totals = firstCounter + slots

	unbounded = 1 << 60
)

func (z *zone) least() int64 { return -z[launch][present] }

// move lets any number of bytes move.
func (z *zone) move() {
	for j := range totals {
		if j != present {
			z[present][j] = unbounded
		}
	}
}

// reset begins a counter at the present total.
func (z *zone) reset(slot int) {
	i := firstCounter + slot
	z[i] = z[present]
	for j := range totals {
		z[j][i] = z[j][present]
	}
}

// read keeps the values in which a counter shows so many bytes, and reports whether there are any.
func (z *zone) read(slot int, bytes int64) bool {
	return z.bound(present, firstCounter+slot, bytes) && z.bound(firstCounter+slot, present, -bytes)
}

func (z *zone) bound(a, b int, most int64) bool {
	if z[b][a]+most < 0 {
		return false
	}
	for i := range totals {
		for j := range totals {
			if z[i][a] != unbounded && z[b][j] != unbounded {
				z[i][j] = min(z[i][j], z[i][a]+most+z[b][j])
			}
		}
	}
	return true
}

// covers reports whether z has all the counters that o has, at no higher a total.
func (z *zone) covers(o *zone) bool {
	for i := range totals {
		for j := present; j < totals; j++ {
			if z[i][j] < o[i][j] {
				return false
			}
		}
	}
	return true
}
