# N34: late copy makes a download free

**Found by.** The tester who checked clients' records against the promises.

**How it showed.** A second download was charged 1 GiB of 8 after a copy of the first one's `completed`. It shows with tracker ids, and not with `seq`.

**Cause.** Any replaced record is taken for an earlier life, even one that began after the token was spent.

**Fix.** Under the rule `TermsOfFirstReport`, an account notes that its client began or went on downloading after the token was spent. Such a client is never taken for an earlier life. That also covers a second download that the client's next launch replaces, which needs no copy.

**Test.** `TestADownloadAfterASpentTokenIsChargedWhateverReplacesItsPeer`.

**Cost.** An account has one more flag.
