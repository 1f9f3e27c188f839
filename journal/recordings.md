# Recordings of real clients

Generated histories passed while stock clients were miscounted, so Debian's libtorrent 2.0.8, Transmission 3.00, rTorrent 0.9.8 and aria2 1.36 were recorded
against a real cluster. There are 178 recordings of 29 scripts, in 171 kB.

## Design

- **The truth is measured on the wire.** A client's only peer connects for one trade at a time and counts blocks. The sizes of the trades are the steps of a Golomb ruler, so a counter
  names the trades that it holds. That gives two bounds which owe nothing to the tracker: what moved, and what any request told it. They differ after a crash, a failed `stopped`, or Transmission's exit.
- **The client echoes a request's number**, which a proxy swaps for the real tracker id. Recording the ids themselves would tie the files to one build, and would hide a reply that a later build gives an id.
- **Each is replayed at three paces**: as recorded, stretched to a 30 minute interval, and unstretched at that interval, where a whole history lies within one grace. Several faults showed at only one.

## What the clients do

- rTorrent did not repeat a failed `started` here, and went on without an event. A later tester saw it repeat one after 5 s. It returns to its first URL at every start, even if that refuses its passkey, and keeps its counters through a recheck.
- libtorrent holds a `started` back for seconds after a quick resume, so it can carry a whole download. After its interface returns it says `started` with its totals and its id.
- aria2 repeats a failed `started` two minutes later, with bytes and no id.
- Transmission repeats a failed `stopped` under its next peer id with the next run's bytes. Where it was asked to announce meanwhile, no `started` followed.

## Results

The build that first counted by tracker ids counted no undisturbed recording's bytes too high. It made a second snatch for one script, and lost bytes in several with the echo.
With 100 seeds of copies and delays, six scripts counted bytes twice with the echo. bugs/copies-and-refusals-mislead-the-chain.md and bugs/second-download-misreads-its-tokens-end.md have the fixes.

What was still lost with the echo, before [these fixes](bugs/a-resume-after-a-failed-request-loses-bytes.md) and [those of edits](bugs/an-edit-after-an-announce-loses-a-run.md):

- A seeder pauses and resumes within an outage, and passes its old total. No fix is possible. The recordings `libtorrent-seeder-reconnect` and `rtorrent-seeder-recheck` send the same requests from one run.
- A libtorrent leecher does so. Its `left` shows the resume, and that sign was taken for rTorrent, whose `downloaded` is derived from `left`. libtorrent's two are kept apart, and no recording
  shows that they add up with padding files or web seeds. A wrong guess would count a run twice, so it was not tried.
- Transmission's URL is edited within a grace of its last bytes. The start may then be a second URL's slow one, so its reply cannot offer the mark. Offering an older mark would need one more to be stored, and was not tried.

## Wrong guesses

- The first delays let a request echo a reply that came after it had been sent. Three of five reports of double counts were that. A delay now ends before the first echo was sent, also by a request that was lost.
- The first peer asked again at each unchoke, and libtorrent sends two.
- rTorrent could not be made to repair spoiled pieces: after the recheck it sent nothing more.

## Campaigns after those fixes

- 320,400 replays with copies and delays, on seeds that no fix had seen: two counted bytes too high outside the listed exceptions. Both are known bugs.
- Every recording with the switch from level 2 before each request: none is worse than both levels alone. Level 2 counts six of the recordings too high, and 32 differently.
- The generator got the recorded habits under the clients' real peer ids, which select rules that its earlier clients never reached. Of 15,000 histories on each network, two with delays and two with losses counted too much.
  Without either, two lost bytes that are not ambiguous. Before aria2 was made to give up a request when it sends the next, 19 of its 2,000 disturbed histories counted too much.
