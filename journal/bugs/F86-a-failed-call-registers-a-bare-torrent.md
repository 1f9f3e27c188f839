# F86: after a failed call, a torrent is served with no rules

**Found by.** The tester of the bridges.

**How it showed.** A pending torrent was served, and a freeleech one was charged and never reached the site's history.

**Cause.** The failed call's note dropped the torrent's line from the pass, but not its file, whose upload registers it.

**Fix.** The line is always sent. See [calls and passes](../calls-and-passes.md). A file is not uploaded if its line was refused.

**Test.** `TestATorrentWhoseCallFailedIsLoadedWithItsRules`.
