package storm

import "math"

// Payee is one claim, in bytes.
type Payee struct {
	Posterior *Weights
	// Claimed is what downloads must back, Most the part of it that they can, and Paid what they have.
	Claimed, Most, Paid float64
	// Source is set for a first seeder, which is paid what fits.
	Source bool
	// Convicted members are credited nothing, so they take nothing from the others.
	Convicted bool
}

// Believed returns the layers of a claim that reach a bar. A layer is the bytes that are true at one
// factor and at no higher one. Its odds are those of an honest member against the layer being
// false, so a cheat's own true bytes count for nothing: paying them would pay some false ones.
func (p *Payee) Believed(bar float64) float64 {
	var worse float64
	for f := factors - 1; f > 0; f-- {
		worse += p.Posterior[f]
		trusted := p.Posterior[0]
		if p.Source {
			trusted = 1 - worse
		}
		if trusted < float64(bar*worse) {
			if f == factors-1 || !p.Source && trusted < worse/100 {
				return 0
			}
			return min(p.Most, p.Claimed/factorValues[f])
		}
	}
	return p.Most
}

// Pay returns what is backed of each claim, which is at least Paid, and what is believed. It raises
// the bar as far as it must for all that is backed to fit in the budget, and the first seeders' last.
func Pay(payees []Payee, bar, budget float64) (backed, believed []float64) {
	const rounds, barMax, sourceFavour = 20, 1e15, 1e6 // chosen
	backed, believed = make([]float64, len(payees)), make([]float64, len(payees))
	fits := func(raised float64) bool {
		var spent float64
		for i := range payees {
			own := raised
			if payees[i].Source {
				own = max(bar, raised/sourceFavour)
			}
			backed[i] = max(payees[i].Paid, payees[i].Believed(own))
			if !payees[i].Convicted {
				spent += backed[i]
			}
		}
		return spent <= budget
	}
	for i := range payees {
		believed[i] = payees[i].Believed(bar)
	}
	if fits(bar) {
		return backed, believed
	}
	low, high := bar, barMax
	for range rounds {
		if middle := math.Sqrt(low * high); fits(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	if !fits(high) {
		for i := range payees {
			backed[i] = payees[i].Paid
		}
	}
	return backed, believed
}

// PayAlike is Pay that keeps the bar, and cuts the same share from all that is believed and unpaid.
func PayAlike(payees []Payee, bar, budget float64) (backed, believed []float64) {
	backed, believed = Pay(payees, bar, math.Inf(1))
	var paid, unpaid float64
	for i := range payees {
		if !payees[i].Convicted {
			paid, unpaid = paid+payees[i].Paid, unpaid+(backed[i]-payees[i].Paid)
		}
	}
	if left := max(0, budget-paid); left < unpaid {
		for i := range payees {
			backed[i] = payees[i].Paid + float64((backed[i]-payees[i].Paid)*(left/unpaid))
		}
	}
	return backed, believed
}
