# N98: a refused listing reads as a lost head

**Found by.** The tester of outside services and libraries.

**How it showed.** A key that may not list was told on an empty place that `head.json` is missing.

**Cause.** An error in the listing was taken for an object. `verify` and `restore` hid it too.

**Fix.** All three show the store's error.

**Test.** `TestARefusedListingIsShownAsSuch`.

**Cost.** None.
