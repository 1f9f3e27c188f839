package torrent_test

// pinnedToLevel3 names the tests that have yet to move to the counter of feature level 4.
const pinnedToLevel3 = `
TestAnnouncesDoNotAllocate
TestAStaleStartGetsNoOvertakenBytesCharged
TestRecordedClientsAreCountedAcrossTheSwitchOfLevel
`
