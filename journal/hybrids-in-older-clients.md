# aria2 and Transmission 3.00 cannot use a hybrid torrent

A tester saw aria2 announce an unknown hash for a hybrid, and Transmission 3.00 announce nothing. Neither is a bug of the tracker.
For a hybrid of two files that libtorrent made, `aria2c -S` printed a hash that is neither the SHA-1 nor the SHA-256 of its `info`, and `transmission-show` could not parse the file.
