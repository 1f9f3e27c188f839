# Three more remedies for deaf Transmissions

**Problem.** [The longer search](longer-search.md) left three ideas untried. Each was first bounded by giving the counter the truth, on the branch `alternative/deaf-bounds`.

The cells show the low histories and the upload lost. All clients are deaf. The seeds are not those of the earlier page. None was too high unless the row says so.

| Change | Faultless, of 1,400 | With losses, of 1,400 | Backup URL, of 234 | Added again, of 350 |
| --- | --- | --- | --- | --- |
| None | 43, 0.13% | 572, 8.34% | 75, 1.43% | 187, 1.51% |
| Bound: the partial seeds are ordinary clients | 18, 0.02% | 568, 9.47% | the same | the same |
| Bound: the counter is told each request's tier | 43, 0.13% | 521, 4.70% | 22, 0.18% | 192, 1.05% |
| Bound: the search's result goes into the newest fact (7 too high) | 42, 0.13% | 567, 8.24% | 74, 1.43% | 187, 1.49% |
| Each request is proven after every order of the facts before it | 43, 0.13% | 571, 8.31% | 73, 1.39% | 177, 1.43% |
| The same, only while no fact holds all that is paid | 43, 0.13% | 571, 8.33% | 73, 1.39% | 181, 1.48% |
| A `paused` may be a `completed`, alone | 80, 0.37% | 582, 8.68% | not affected | not affected |
| **The last two, which are kept** | 80, 0.37% | 582, 8.67% | 73, 1.39% | 181, 1.48% |
| Those, and a partial seed's announces are dated | 16, 0.02% | 576, 8.44% | 73, 1.39% | 181, 1.48% |

## Partial seeds counted too much

Transmission's `get_event_string` turns every event but `stopped` into `paused`. This was read in its source, and no recording shows it. A `completed` can come between a failed `stopped` and its retry,
and as a `paused` it passed for a further run. With such events, 204 of 12,000 histories of the step-by-step model were too high, and now none is.
The fix nearly doubles the low faultless histories, but a total that is too high is worse.

## Dating a partial seed's announces

A `paused` whose reply is read is taken to follow a `paused` with zeros under the same peer id. That reaches the bound, and raises the faultless group's redirects from 18 to 29%.
The generators and 40,000 histories of the model found nothing too high.

The oracle has no `paused`, so it was given the true events of 30,000 random histories, and the counter their `paused` forms. At first 167 were too high, and 6 of those still are. With the dating 15 were, and one of those was new.
So the dating is not kept, and is on the branch `alternative/dating-partial-seeds`. One of the 15 has two tiers under one name.
In the others, as we read them, a tier's request overtakes one whose reply that tier reads, which the model cannot do. If the oracle is narrowed to exclude that, and a second developer checks it, the dating can be kept.
[That review](turns-of-a-tier.md) found some such worlds possible, and kept a narrower form.

## Which tier has which URL

The truth gains nothing in faultless histories, which have one URL. So have those with losses, where it only removes the doubt of a second tier under one name.
At a backup URL it gains 53 histories. But a search must count the least of all assignments, and the oracle, which is such a search, finds a twin for 58 of the 73 low ones.
A search could therefore make at most 15 of 234 exact. It was [built later](turns-of-a-tier.md#the-last-two-ideas).
