package blame

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/exact"
)

// Share is the part of a Claim that is believed.
type Share struct {
	// Backed fits within what the swarm received.
	Backed float64
	// Excused is believed as well, but no download covers it.
	Excused float64
}

// layers cuts a claim into the bytes that are true at each level and at no worse
// one. Each layer has the odds that it is true.
type layers struct{ bytes, odds Weights }

func (c *Claim) layers(gap *Gap) layers {
	// A cheat's true part is taken low in its level's range, which leaves room for the honest.
	const caution = 0.15
	var l layers
	below, worse := c.Least, 0.0
	for level := Faker - 1; level >= Honest; level-- {
		// Whatever the others sent, this member sent what their claims leave over.
		truth := c.truth(level)
		upTo := exact.Clamp(c.Most-gap.Bytes, truth.low+float64(caution*(truth.high-truth.low)), truth.high)
		worse += c.Posterior[level+1]
		l.bytes[level], l.odds[level], below = max(0, upTo-below), (1-worse)/(worse+1e-9), max(below, upTo)
	}
	return l
}

// taken returns the bytes of the layers whose odds reach the bar. Those within a
// factor of softness below it count in part, so that near ties share.
func (l *layers) taken(bar, softness float64) float64 {
	var sum float64
	for level, bytes := range l.bytes[:Faker] {
		sum += float64(bytes * exact.Clamp((l.odds[level]*softness/bar-1)/(softness-1), 0, 1))
	}
	return sum
}

// Pay shares budget among apportioned claims, likeliest bytes first. Verified
// bytes always count, and no others whose odds of being true are below oddsMin.
func Pay(claims []Claim, gap *Gap, budget, oddsMin float64) []Share {
	const sharp, soft, rounds = 1.001, 4, 16
	// Bytes that nobody can have received are believed only of a member with a good record.
	const unreceivedOddsMin = 10
	shares := make([]Share, len(claims))
	all := make([]layers, len(claims))
	var wanted float64
	for i := range claims {
		all[i] = claims[i].layers(gap)
		shares[i].Backed = all[i].taken(oddsMin, sharp)
		if claims[i].Convicted {
			continue // it is credited nothing, so it takes nothing from the others
		}
		wanted += shares[i].Backed
		budget -= claims[i].Least
	}
	low, high := oddsMin, 1e10
	for round := 0; round < rounds && wanted > budget; round++ {
		bar := math.Sqrt(low * high)
		var spent float64
		for i := range all {
			if !claims[i].Convicted {
				spent += min(shares[i].Backed, all[i].taken(bar, soft))
			}
		}
		if spent > budget {
			low = bar
		} else {
			high = bar
		}
	}
	for i := range claims {
		c, believed := &claims[i], shares[i].Backed
		backed := believed
		if wanted > budget {
			backed = min(believed, all[i].taken(high, soft))
		}
		if all[i].odds[Honest] >= oddsMin {
			believed = c.Most - c.Least
			if wanted <= budget {
				backed = c.Most - c.Least // exactly, where the layers' sum would round
			}
		}
		if all[i].odds[Honest] >= max(oddsMin, unreceivedOddsMin) {
			believed = c.Claimed - c.Least
		}
		shares[i] = Share{Backed: c.Least + backed, Excused: believed - backed}
	}
	return shares
}
