# The last nine bugs of counting

**Problem.** Four known bugs counted too much and five too little. Each needed a fix, a twin, or a list of failed remedies.
One is fixed, two have twins, one is half fixed with a twin for the rest, and five stay open. A larger run of the oracle found a tenth. All histories are generated unless a client is named.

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

## A larger run of the oracle

CI checks 3,000 random histories of each client. With 60,000 of Transmission's, four counted more than their least world, and three of them had done so before these changes.
Those worlds broke the axiom Origins as the manual states it: a counter began before its `stopped` was answered, or a new tier echoed the id of the one that it replaced. The oracle now excludes both.

With 200,000, six more did, and five of them had before. That run still failed, with five, which were [settled later](edits-amid-replies.md).

| Histories | What they are |
| --- | --- |
| One | A `stopped` had overtaken the echoed announce. It is fixed. |
| One | A tier is added while a reply is under way, and passes for a backup URL. It is a known bug. Tying no `stopped` to another line mends it, and backup URLs then lose 0.26% and not 0.25%. But three exact seeds of the tests become low, and the oracle finds no twin for them, since it lacks that exception. |
| Four | Their worlds seem to be no real client's, as when a tier stops without a pause. They were only read. One is new with these changes. |

## Results

The seeds are new. The runs of level 4 came before the fix of the overtaken announce, and the first two rows before all changes.

| | Level 3 | Level 4 |
| --- | --- | --- |
| Upload lost by deaf clients that keep the interval, without faults (9,425 histories) | 0.00% | 0.08% |
| The realistic mix (20,000): upload lost, and requests redirected | 0.15%, none | 0.14%, 1.12% |
| Stock clients with all faults (20,000 of up to 150 announces): too high, and upload lost | 4, 2.06% | 0, 1.85% |
| The same with up to 60 announces (84,000) | not run | 0, 2.50% |
| Too high, of 1,008,000 with faults and 84,000 of Transmission's tiers | not run | 0 |
| Too high, of 40,000 deaf Transmissions, and of 4,000 more with tiers under one name | not run | 0, and 3 |
| Exact scripts of real clients, of 68 at an interval of 30 minutes | 61 | 60, then 61 |

A redirect costs at most one handshake, so the mix needs at most 1.1% more. The real clients' second run had 2 redirects in 794 announces.
Level 3's scripts ran against the release's source, and level 4's before and after the changes. Only `transmission-leecher-removed-url` was exact in the release and low in both of those runs.
A second tier that was added earlier explains its upload, but not its `left`.

## What is left

- Several of the quick runs that stay low need a tier to have one request under way, which [is false](counting-by-turns.md#the-axiom-was-false) at a removal. A search over three or more requests would win some, and was not built.
- Equal `left` could tie the downloads of two tiers. That needs a new axiom, since `left` goes by blocks and `downloaded` by pieces.
