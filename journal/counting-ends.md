# The last nine bugs of counting

**Problem.** Four known bugs counted too much and five too little. Each needed a fix, a twin, or a list of failed remedies.
One is fixed, two have twins, one is half fixed with a twin for the rest, and five stay open. All histories are generated unless a client is named.

## Changes that were kept

Each was measured alone, on the same seeds with and without it, unless the row says otherwise. The seeds were also used to find the causes.

| Change | Gain | Cost |
| --- | --- | --- |
| What takes over from an imported client that has been heard here is a new base | A second machine or a replay counts 0 and not 8,000. | If it was the client, without a `tracker id`, one announce's bytes are lost at each move. |
| A URL that is first heard without an event is only guessed to be the one tier's | Beside another tracker, 10 too high of 12,000 became 7. | With backup URLs, 1 more of 1,000 is low. |
| A retried `stopped` does not raise the total of its pause | Of those 10, 8 were left. | 1 more of 7,000 with ids is low. |
| An announce without an id is no added tier's | Of those 10, 9 were left. All three leave 4. | None in 7,000. |
| A further `stopped` of one pause that can hold all runs is a second tier's, under one name too | Seed 1900003412 is exact. | It was not measured alone. With all changes, 857 low of 6,000 became 859. |
| After two starts under one name, any fall shows a second tier, and so does a `started` above the last `stopped` | Deaf under one name, 9 too high of 6,000 became 4, and then 2. | 7.2% of their upload was lost, and 7.4% is. |
| A tier that has missed a pause holds what this run has reported too | A copied start costs no later run. Deaf with two tiers, 0.33% lost became 0.18% with all changes. | None was found. |
| Peer ids order requests within a patience | 10,500 histories had 32 fewer low. | One deaf group lost 1.21% and not 1.19%. |
| A ticket is weighed in either order, like a sure fact | Three of five recordings without a twin are exact. | Under one name it made 1 of 6,000 too high, with the row above, so it is off after two starts. |

## Remedies that were not kept

| For | Remedy | Result |
| --- | --- | --- |
| Tiers under one name | Pay a doubtful `stopped` later | We measured its limit, which is never to pay it. That mended 1 of 9, and deaf clients with one URL lost 3.9% and not 0.4%. No wait helps if the first tier goes down, as `TestASecondTierUnderOneNameLooksLikeAFurtherRun` shows. So no timer was built. |
| | Doubt each `stopped` without an id that can hold all runs | With ids, the 1 too high of 6,000 went, and 25 more were low. A stock client that uploads one copy twice around an edit lost half. |
| The opening | None for unmeasured clients | Their faultless histories went from 3 low of 500 to 8, and scripts need it. |
| Another tracker | Join no lines at a fall | 3 too high of 9,000 became 2. Backup URLs lost 0.30% and not 0.25%. |
| | Use nothing of the axiom Origins | None of 9,000 was too high. Backup URLs lost 0.84%, and edits 0.23% and not 0.08%. Members edit URLs far more often than they put another tracker into a private torrent's tier, we assume. |
| | Never take a new URL for the one tier's | It mended no more than the guess, and deaf backup URLs lost 1.3% and not 1.0%. |
| Quick runs | Sum the runs under all peer ids, and not pairs | 2 of 10,500 histories became exact. |
| | Let a partial seed's `paused` open a run | Deaf Transmissions with losses lost 4.4% and not 5.0%. But a `paused` may stand for a queued `completed`, which we have not measured, and the oracle lacks it. |
| The switch from level 2 | Go on from its counters for an event too | 513 low switches of 1,448 became 506. A second tier's late `stopped` counted 250 of 150. |
| | Let version 3 go on after plain runs | No change. |
| | Always trust its counters | 456 were low and none too high. But the test leaves out the histories in which level 2 mixed tiers up, which that doubt is for. |

An imported peer that is first heard from elsewhere still goes on from its row. The manual promises that, and a site that stores other addresses would otherwise lose bytes of every peer.

## What is left

- Several of the quick runs that stay low need a tier to have one request under way, which [is false](counting-by-turns.md#the-axiom-was-false) at a removal. A search over three or more requests would win some, and was not built.
- Equal `left` could tie the downloads of two tiers. That needs a new axiom, since `left` goes by blocks and `downloaded` by pieces.
