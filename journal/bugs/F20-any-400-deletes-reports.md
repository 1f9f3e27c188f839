# F20: any 400 makes a witness delete its spooled reports

**Found by** the tester of witnesses and conviction.

**How it showed.** The operator turned TLS on for one node's API. Go answers plain HTTP there with a bare 400, and the witness deleted its
events one by one, although two nodes still served it.

**Cause.** The API's client took every 4xx for a node's final refusal, whoever had written it. The witness then took every 400, 409 and 413 for a refusal of the events.

**Fix.** A refusal that lacks the API's JSON form is no answer, so the client goes on to the next node, and with none left the request is
unavailable. That mends the same mistake elsewhere: a proxy's 401 or 403 ended the witness process, its 409 ended all tasks, and a bridge took its 4xx for the tracker's word.
The witness drops an event only if the API names its line as bad, or refuses its session for a quota. A node's own "body: was cut short" drops nothing either.
A 413 halves the batch, and an event that is too large alone waits.

**Cost.** A command that is pointed at the wrong port says that no node could serve it, with the status that it got.

**Tests.** `TestOnlyTheClustersRefusalOfAnEventDropsIt` and `TestAProxysRefusalEndsNeitherTheProcessNorItsTasks` in `internal/witness`, and
`TestARefusalThatIsNotTheAPIsIsNoAnswer` in `internal/api/client`. The stand-in cluster of the witness's tests refuses in the API's form, as the real one does.
