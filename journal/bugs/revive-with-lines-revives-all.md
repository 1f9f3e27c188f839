# `import --revive` with lines and a folder revived every deleted torrent

**Found by** the tester of the site's changes, from reading.

**How it showed.** A deleted torrent that no line listed was served again, because the site had kept its file.

**Cause.** Lines keep files from adding unknown torrents, and a deleted torrent is known.

**Fix.** The lines revive their torrents, and a folder then revives none. A first fix let the listed files do it. The second tester of the operator's tools showed that those torrents
then lacked their lines' rules, as in the release, so their leechers were charged on freeleech. The tester of the second fix found that it passed over a first line with a byte order mark.

**Test.** `TestReviveWithLinesRevivesOnlyWhatTheyList`.
