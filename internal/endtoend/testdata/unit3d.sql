CREATE TABLE `groups` (id INT PRIMARY KEY, slug VARCHAR(255) NOT NULL, download_slots INT, is_immune BOOL NOT NULL DEFAULT 0,
	is_freeleech BOOL NOT NULL DEFAULT 0, is_double_upload BOOL NOT NULL DEFAULT 0);
INSERT INTO `groups` VALUES (1, 'user', NULL, 0, 0, 0), (2, 'banned', NULL, 0, 0, 0), (3, 'vip', 5, 1, 1, 1);
CREATE TABLE users (id INT UNSIGNED PRIMARY KEY, username VARCHAR(255) NOT NULL, passkey VARCHAR(255) NOT NULL, group_id INT NOT NULL DEFAULT 1,
	can_download BOOL NOT NULL DEFAULT 1, is_donor BOOL NOT NULL DEFAULT 0, is_lifetime BOOL NOT NULL DEFAULT 0,
	uploaded BIGINT UNSIGNED NOT NULL DEFAULT 0, downloaded BIGINT UNSIGNED NOT NULL DEFAULT 0, deleted_at TIMESTAMP NULL);
CREATE TABLE torrents (id INT UNSIGNED PRIMARY KEY, name VARCHAR(255) NOT NULL, info_hash VARBINARY(20) NOT NULL, size DOUBLE NOT NULL, file_name VARCHAR(255) NOT NULL,
	status SMALLINT NOT NULL DEFAULT 1, free SMALLINT NOT NULL DEFAULT 0, doubleup BOOL NOT NULL DEFAULT 0, seeders INT NOT NULL DEFAULT 0,
	leechers INT NOT NULL DEFAULT 0, times_completed INT NOT NULL DEFAULT 0, balance BIGINT NOT NULL DEFAULT 0, created_at TIMESTAMP NULL, updated_at TIMESTAMP NULL,
	deleted_at TIMESTAMP NULL);
CREATE TABLE freeleech_tokens (user_id INT UNSIGNED, torrent_id INT UNSIGNED);
CREATE TABLE personal_freeleeches (user_id INT UNSIGNED, KEY (user_id));
CREATE TABLE featured_torrents (torrent_id INT UNSIGNED, KEY (torrent_id));
CREATE TABLE blacklist_clients (peer_id_prefix VARBINARY(255));
CREATE TABLE peers (user_id INT UNSIGNED REFERENCES users (id), torrent_id INT UNSIGNED REFERENCES torrents (id) ON DELETE CASCADE, peer_id BINARY(20),
	ip VARBINARY(16) NOT NULL, port SMALLINT UNSIGNED NOT NULL, agent VARCHAR(64) NOT NULL, uploaded BIGINT UNSIGNED NOT NULL, downloaded BIGINT UNSIGNED NOT NULL,
	`left` BIGINT UNSIGNED NOT NULL, seeder BOOL NOT NULL, active BOOL NOT NULL, visible BOOL NOT NULL, created_at TIMESTAMP NULL, updated_at TIMESTAMP NULL,
	PRIMARY KEY (user_id, torrent_id, peer_id), KEY (seeder, user_id), KEY (active));
CREATE TABLE history (user_id INT UNSIGNED REFERENCES users (id), torrent_id INT UNSIGNED REFERENCES torrents (id) ON DELETE CASCADE, agent VARCHAR(64) NOT NULL,
	uploaded BIGINT UNSIGNED NOT NULL DEFAULT 0, actual_uploaded BIGINT UNSIGNED NOT NULL DEFAULT 0, client_uploaded BIGINT UNSIGNED NOT NULL,
	downloaded BIGINT UNSIGNED NOT NULL DEFAULT 0, actual_downloaded BIGINT UNSIGNED NOT NULL DEFAULT 0, client_downloaded BIGINT UNSIGNED NOT NULL,
	seeder BOOL NOT NULL, active BOOL NOT NULL DEFAULT 1, seedtime BIGINT UNSIGNED NOT NULL DEFAULT 0, immune BOOL NOT NULL, created_at TIMESTAMP NULL,
	updated_at TIMESTAMP NULL, completed_at DATETIME, PRIMARY KEY (user_id, torrent_id));
