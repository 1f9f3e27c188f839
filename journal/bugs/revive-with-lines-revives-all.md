# `import --revive` with lines and a folder revived every deleted torrent

**Found by** the tester of the site's changes, from reading.

**How it showed.** A deleted torrent that no line listed was served again, because the site had kept its file.

**Cause.** Lines keep files from adding unknown torrents, and a deleted torrent is known.

**Fix.** After lines, a file in a folder revives only a torrent that they list.

**Test.** `TestReviveWithLinesRevivesOnlyWhatTheyList`.
