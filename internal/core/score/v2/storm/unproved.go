package storm

// crowdSurplus bounds what the members that have sent no good piece are paid beyond their own downloads,
// as a share of those downloads. Measured: a crowd of honest newcomers needs about a third.
const crowdSurplus = 0.5

// Unproved is a payee that has sent no good piece, and its reported download.
type Unproved struct {
	*Payee
	Downloaded float64
}

// LimitSurpluses lowers Most, so that what these members are paid beyond their own downloads adds up to
// at most slack, or crowdSurplus of those downloads if that is more. Each keeps the same share of the
// surplus that is believed at the bar. What has been paid counts, and cannot be taken back.
//
// Where audits have reached most members before the storm, accounts with no data cannot hide among
// honest ones, and so are paid little more than they say that they downloaded.
func LimitSurpluses(unproved []Unproved, bar, slack float64) {
	const rounds = 20 // chosen: the share is then right to one part in a million
	var downloaded float64
	surpluses := make([]float64, len(unproved))
	for i, u := range unproved {
		downloaded += u.Downloaded
		surpluses[i] = max(0, u.Believed(bar)-u.Downloaded)
	}
	fits := func(share float64) bool {
		var spent float64
		for i, u := range unproved {
			spent += max(u.Paid-u.Downloaded, float64(share*surpluses[i]))
		}
		return spent <= max(slack, crowdSurplus*downloaded)
	}
	if fits(1) {
		return
	}
	low, high := 0.0, 1.0
	for range rounds {
		if middle := (low + high) / 2; fits(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	for i, u := range unproved {
		u.Most = min(u.Most, u.Downloaded+float64(low*surpluses[i]))
	}
}
