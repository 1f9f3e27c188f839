# By hand 6: A flood is pinned on an innocent member

**Found by** a tester who used the console.

**How it showed.** After 2,000 announces with a wrong passkey and one as a member, the address's row named that member with 1,953. Beside a real flooder, three quiet members at the address did not bring "and others".

**Cause.** A row kept its latest member, and took no member for no sender. A flood also thins the sample, which then misses quiet senders.

**Fix.** A row names the sender of most of its requests, by a majority vote that merges across minutes and nodes, and unknown passkeys count as one sender. For the address that stands out, the API also looks for other members' live peers there.

**What is left.** Other rows still go by the sample. Their links list everyone at the address.

**Cost.** Up to two searches of all peers for each view of the traffic, while one address has a tenth of the requests or of the refusals.

**Tests.** `TestAnAddressNamesTheSenderOfMostOfItsRequests`, `TestAFloodersAddressIsSharedIfQuietMembersHavePeersThere` and `TestAFloodIsPinnedOnNobodyElseAtItsAddressInChromium`.
