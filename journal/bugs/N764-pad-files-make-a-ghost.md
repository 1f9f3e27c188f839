# N764, N840 and N841: pad files made an honest libtorrent a ghost

**Found by** the tester of the clients, with real ones.

**How it showed.** On a hybrid of 70 files, beside a faker's gap, an honest leecher was listed with exactly the padding open. Staff's charge billed it 15.7 MB that it never got, and paid the faker.

**Cause.** libtorrent counts pad files (BEP 47) in its pieces and in `left`, and never downloads them. The canaries compared those with `downloaded`.

**Fix.** From feature level 5 the directory keeps a file's padding, each announce brings it to the shard, and that much of a download is never hidden. Files that were stored earlier are read once after the switch. The tester's case now lists nobody, and the faker's bytes stay held.

**The tester of that fix** found two rests. BitComet marks pad files only by their name, and libtorrent skips those too (N840). And a download from before the switch kept its case, since only its own member's announces brought the padding, and a seeder's did not (N841). Now the name counts, and any announce on the torrent brings the padding to all its records.

**Tests.** `TestPadFilesAreKnownByTheirAttributeOrBitCometsName`, `TestAnyAnnounceEndsTheCasesThatPaddingExplains`, `TestPaddingIsNoHiddenDownload`, `TestAnAnnounceBringsThePaddingOfItsTorrentsFile` and `TestThePaddingOfAnEarlierLevelsFileIsReadAfterTheSwitch`.

**Cost.** A torrent takes 8 more bytes of memory, and an announce of a padded one about 4 more in the log. The switch reads every stored file. A ghost that has only a part of the torrent, or whose client does fetch padding, is charged up to the padding too little.

**What is left.** The scorer does not know the padding. Like a web seed's, that fall in `left` excuses a gap, so a cheat within it is not suspect, and its allowance can pay a part (`TestKnownBugATorrentsPaddingExcusesAnInflater`). The padding could be added to a window's inputs, which was not built. Nothing is known of a torrent without a file, or of one on which nobody has announced since the switch.
