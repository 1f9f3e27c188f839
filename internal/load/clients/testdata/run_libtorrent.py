"""Run libtorrent on one address, with every torrent file in a folder.

usage: run_libtorrent.py IP PORT UPLOAD_BYTES_PER_SEC WATCH_DIR DATA_DIR [super-seeding | partial | choking]
"""

import sys
import time
from pathlib import Path

import libtorrent


def main(ip: str, port: str, upload_bytes_per_sec: str, watch_dir: str, data_dir: str, mode: str = "") -> None:
    session = libtorrent.session(
        {
            "listen_interfaces": f"{ip}:{port}",
            "outgoing_interfaces": ip,
            "enable_dht": False,
            "enable_lsd": False,
            "enable_upnp": False,
            "enable_natpmp": False,
            # Without this it announces every five minutes, whatever the interval.
            "min_announce_interval": 1,
        }
    )
    if mode == "choking":
        session.apply_settings({"unchoke_slots_limit": 0})
    for path in sorted(Path(watch_dir).glob("*.torrent")):
        params = libtorrent.add_torrent_params()
        params.ti = libtorrent.torrent_info(str(path))
        params.save_path = data_dir
        params.flags &= ~(libtorrent.torrent_flags.auto_managed | libtorrent.torrent_flags.paused)
        if mode == "super-seeding":
            params.flags |= libtorrent.torrent_flags.super_seeding
        if mode == "partial":  # it wants only the first half
            pieces = params.ti.num_pieces()
            params.piece_priorities = [4 * (2 * piece < pieces) for piece in range(pieces)]
        # The session's own limit leaves out peers with private addresses.
        session.add_torrent(params).set_upload_limit(int(upload_bytes_per_sec))
    while True:
        time.sleep(60)


if __name__ == "__main__":
    main(*sys.argv[1:])
