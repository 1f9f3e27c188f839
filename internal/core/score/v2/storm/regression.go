package storm

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/robust"
)

const (
	columns = 6
	// The residuals' density is a histogram of cells from cellsLow up. Chosen.
	cells, cellsLow, cellsPerUnit = 400, -12.0, 20
)

type vector [columns]float64

func (v *vector) dot(other *vector) (sum float64) {
	for i := range v {
		sum += float64(v[i] * other[i])
	}
	return sum
}

// design is a choice of predictors.
type design int

const (
	// Every claim helps to fit withoutProbe, since the probes went to the largest. It judges only the unprobed.
	withoutProbe design = iota
	withProbe
	designs
)

// band is claims of members with similar lines, which share one regression.
type band struct {
	rows   []*row
	fitted []*row // those that are sampled
	design design
	// coefficients and scale are the latest fit.
	coefficients vector
	scale        float64
	// density is that of the residuals, by cell.
	density [cells]float64
}

// bandsOf cuts rows into up to four bands by the quantiles of a key.
func bandsOf(rows []*row, d design, key func(*row) exact.Fixed) (bands []*band) {
	const bandsMax, rowsMin = 4, 50 // fitted
	slices.SortStableFunc(rows, func(a, b *row) int { return int(key(a)) - int(key(b)) })
	sampled := 0
	for _, r := range rows {
		if r.sampled {
			sampled++
		}
	}
	n := min(bandsMax, sampled/rowsMin)
	for i := range n {
		b := &band{rows: rows[i*len(rows)/n : (i+1)*len(rows)/n], design: d}
		b.fitted = slices.DeleteFunc(slices.Clone(b.rows), func(r *row) bool { return !r.sampled })
		bands = append(bands, b)
	}
	return bands
}

// fit is a Huber regression of the log uploads that the posteriors expect, by three rounds of
// reweighted least squares. Residuals beyond one scale, a median absolute residual, lose weight.
func (b *band) fit() {
	const rounds, ridge, scaleMin = 3, 1e-3, 0.01
	believed, weights, distances := make([]float64, len(b.fitted)), slices.Repeat([]float64{1}, len(b.fitted)), make([]float64, len(b.fitted))
	for i, r := range b.fitted {
		believed[i] = r.logClaim - r.posterior.dot(&logFactors)
	}
	for range rounds {
		var normal [columns]vector
		var moments vector
		for i, r := range b.fitted {
			for j, x := range &r.x[b.design] {
				weighted := float64(weights[i] * x)
				moments[j] += float64(weighted * believed[i])
				for k := j; k < columns; k++ {
					normal[j][k] += float64(weighted * r.x[b.design][k])
				}
			}
		}
		for j := range normal {
			normal[j][j] += ridge
		}
		b.coefficients = solveSymmetric(normal, moments)
		for i, r := range b.fitted {
			distances[i] = math.Abs(believed[i] - b.coefficients.dot(&r.x[b.design]))
		}
		b.scale = float64(1.48*robust.Sort(slices.Clone(distances)).Median()) + scaleMin
		for i, distance := range distances {
			weights[i] = 1 / max(1, distance/b.scale)
		}
	}
}

// solveSymmetric solves a positive definite system of which the upper triangle is given, by elimination.
func solveSymmetric(a [columns]vector, x vector) vector {
	for j := range columns {
		for i := j + 1; i < columns; i++ {
			factor := a[j][i] / a[j][j]
			for k := i; k < columns; k++ {
				a[i][k] -= float64(factor * a[j][k])
			}
			x[i] -= float64(factor * x[j])
		}
	}
	for j := columns - 1; j >= 0; j-- {
		for k := j + 1; k < columns; k++ {
			x[j] -= float64(a[j][k] * x[k])
		}
		x[j] /= a[j][j]
	}
	return x
}

func cellOf(residual float64) int {
	return int(exact.Clamp((residual-cellsLow)*cellsPerUnit, 0, cells-1))
}

func (b *band) residual(r *row) float64 { return r.logClaim - b.coefficients.dot(&r.x[b.design]) }

// learnDensity takes the residuals to be normal until the fit has converged. After that their density
// is learned, since it is lopsided: a member can send far less than its place allows, and not far more.
func (b *band) learnDensity(converged bool) {
	const outlier, kernelScale = 1e-6, 0.2 // fitted
	if converged {
		var counts [cells]float64
		for _, r := range b.fitted {
			residual := b.residual(r)
			for f := range factors {
				counts[cellOf(residual-logFactors[f])] += r.posterior[f]
			}
		}
		b.density = smoothed(&counts, float64(kernelScale*b.scale)*cellsPerUnit, float64(max(1, len(b.fitted))))
	}
	for cell := range b.density {
		residual := cellsLow + (float64(cell)+0.5)/cellsPerUnit
		if !converged {
			b.density[cell] = normalShape(residual / b.scale)
		}
		b.density[cell] += outlier / (1 + float64(residual*residual))
	}
}

// weigh sets the likelihood under each factor of those rows that the band judges, and for the others what it would be.
func (b *band) weigh(rows []*row) {
	for _, r := range rows {
		residual := b.residual(r)
		likelihood := each(func(f int) float64 { return b.density[cellOf(residual-logFactors[f])] })
		if b.design == withoutProbe {
			r.unprobed = likelihood
		}
		if b.design == r.design {
			r.likelihood = likelihood
		}
	}
}

func normalShape(z float64) float64 { return exact.Exp(-0.5 * float64(z*z)) }

// smoothed is a kernel density estimate, with a normal kernel whose deviation is in cells.
func smoothed(counts *[cells]float64, deviation, total float64) (density [cells]float64) {
	reach := int(exact.Clamp(4*deviation, 1, cells))
	kernel, sum := make([]float64, reach+1), -1.0
	for d := range kernel {
		kernel[d] = normalShape(float64(d) / deviation)
		sum += float64(2 * kernel[d])
	}
	for cell, count := range counts {
		share := count / float64(sum*total)
		for to := max(0, cell-reach); to <= min(cells-1, cell+reach); to++ {
			density[to] += float64(share * kernel[max(to-cell, cell-to)])
		}
	}
	return density
}
