# Which of a site's addresses are the member's own

Conviction at once needs the site's word on the address. The sites' sources were read at OPSnet/Gazelle 71b4515 and 28e4996, and HDInnovations/UNIT3D 8b88f4c. No PHP was run.

The first guess was to take each site's table of seedboxes. That is wrong for Gazelle: `Seedbox::build` inserts a row for every address in `xbt_files_users` whenever the page is opened,
so it would vouch for the thief of a passkey. A row that the member has renamed was considered, and left out, because the address in it is still the tracker's.

Gazelle's logins are in `users_sessions`, `users_main.IP` and `users_history_ips`. The last has moved to PostgreSQL in recent versions, so each source is used only if it is there.
The site writes 127.0.0.1 for an address that it does not record.

UNIT3D keeps no history of logins. Its sessions are in Redis by default, and `failed_login_attempts` is anybody's. Members type their seedboxes in, and the site encrypts them with `APP_KEY`,
so the bridge takes that key as an option. The test's ciphertext was made with OpenSSL from Laravel's published format.

A set of every address sent would take hundreds of megabytes for a long history. The bridge keeps one digest for each member, reads 2,000 members at a time, and rests ten times as long as a round took.
