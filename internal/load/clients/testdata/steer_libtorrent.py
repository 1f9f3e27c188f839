"""Run libtorrent with one torrent, and obey one command from each connection to a control port.

usage: steer_libtorrent.py CONTROL_PORT LISTEN_INTERFACES TORRENT_FILE DATA_DIR RESUME_FILE

SIGTERM saves the resume data, and closes the session.
"""

import signal
import socket
import sys
from pathlib import Path
from typing import Any

import libtorrent


def obey(session: Any, torrent: Any, command: str, argument: str) -> None:
    if command == "add-url":
        torrent.add_tracker({"url": argument, "tier": 1})
    elif command == "edit-url":
        torrent.replace_trackers([{"url": argument, "tier": 0}])
    elif command == "listen":
        session.apply_settings({"listen_interfaces": argument})
    elif command == "announce":
        torrent.force_reannounce(0, -1, libtorrent.reannounce_flags_t.ignore_min_interval)
    else:
        {"pause": torrent.pause, "resume": torrent.resume, "recheck": torrent.force_recheck}[command]()


def resume_data(session: Any, torrent: Any) -> bytes:
    torrent.save_resume_data()
    while True:
        session.wait_for_alert(1000)
        for alert in session.pop_alerts():
            if isinstance(alert, libtorrent.save_resume_data_alert):
                return bytes(libtorrent.write_resume_data_buf(alert.params))


def main(control_port: str, interfaces: str, torrent_file: str, data_dir: str, resume_file: str) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    settings = {f"enable_{service}": False for service in ("dht", "lsd", "upnp", "natpmp")}
    info = libtorrent.torrent_info(torrent_file)
    # qBittorrent announces to all tiers too. Without the second setting a torrent file's further tiers stay unused.
    settings |= {"announce_to_all_tiers": True, "announce_to_all_trackers": any(url.tier for url in info.trackers())}
    session = libtorrent.session({**settings, "listen_interfaces": interfaces, "min_announce_interval": 1})
    saved = Path(resume_file)
    params = libtorrent.read_resume_data(saved.read_bytes()) if saved.exists() else libtorrent.add_torrent_params()
    params.ti, params.save_path = info, data_dir
    params.flags &= ~(libtorrent.torrent_flags.auto_managed | libtorrent.torrent_flags.paused)
    torrent = session.add_torrent(params)
    try:
        with socket.create_server(("127.0.0.1", int(control_port))) as server:
            while True:
                with server.accept()[0] as connection:
                    command, _, argument = connection.makefile().readline().strip().partition(" ")
                    obey(session, torrent, command, argument)
    finally:
        saved.write_bytes(resume_data(session, torrent))


if __name__ == "__main__":
    main(*sys.argv[1:])
