# N11: a slow store never gets a large object

**Found by.** The tester of outside services and libraries.

**How it showed.** At 3.8 Mbit/s a history of 56 MiB was given up after its first part.

**Cause.** Nothing was read from the node while a part was sent, and a node ends a reply that stands still for a minute.

**Fix.** While a part is sent, its source is read at 128 KiB/s. Smaller parts would only have moved the limit, and would cap an object's size. Spooling to disk would need room for a whole history.

**Test.** `TestASlowStoreNeverHoldsItsSourceUpForAMinute`.

**Cost.** Below 1 Mbit/s for one object, up to 128 MiB of it wait in memory. At such a rate an object that is larger still can fail.
