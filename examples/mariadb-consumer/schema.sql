-- For a site that has none of the tables in apply.go. Gazelle's own is used in preference to it.
CREATE TABLE IF NOT EXISTS users (
    id         BIGINT UNSIGNED PRIMARY KEY,
    uploaded   BIGINT UNSIGNED NOT NULL DEFAULT 0,
    downloaded BIGINT UNSIGNED NOT NULL DEFAULT 0
) ENGINE = InnoDB;

-- How far the feed has been applied. It has one row.
CREATE TABLE IF NOT EXISTS lanternhold_cursor (
    id   TINYINT PRIMARY KEY,
    next TEXT NOT NULL
) ENGINE = InnoDB;
INSERT IGNORE INTO lanternhold_cursor VALUES (1, '');

-- The highest totals that have been applied for each member, and its latest standing.
CREATE TABLE IF NOT EXISTS lanternhold_members (
    id        BIGINT UNSIGNED PRIMARY KEY,
    awarded   BIGINT NOT NULL DEFAULT 0,
    charged   BIGINT NOT NULL DEFAULT 0,
    seeded_ms BIGINT NOT NULL DEFAULT 0,
    held      BIGINT NOT NULL DEFAULT 0,
    standing  VARCHAR(16) NOT NULL DEFAULT 'good',
    banned    BOOLEAN NOT NULL DEFAULT FALSE
) ENGINE = InnoDB;

CREATE TABLE IF NOT EXISTS lanternhold_activity (
    member    BIGINT UNSIGNED,
    info_hash CHAR(40),
    snatched  BOOLEAN NOT NULL,
    seeded_ms BIGINT NOT NULL,
    PRIMARY KEY (member, info_hash)
) ENGINE = InnoDB;

-- Times for which the site may want to excuse hit-and-runs.
CREATE TABLE IF NOT EXISTS lanternhold_outages (
    from_ms BIGINT,
    to_ms   BIGINT,
    PRIMARY KEY (from_ms, to_ms)
) ENGINE = InnoDB;
