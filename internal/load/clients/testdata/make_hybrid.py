"""Make a private hybrid torrent of one file, and print the two hashes that clients announce.

usage: make_hybrid.py DATA_FILE PIECE_BYTES ANNOUNCE_URL TORRENT_FILE
"""

import sys
from pathlib import Path

import libtorrent


def main(data_file: str, piece_bytes: str, announce_url: str, torrent_file: str) -> None:
    files = libtorrent.file_storage()
    libtorrent.add_files(files, data_file)
    maker = libtorrent.create_torrent(files, int(piece_bytes))
    maker.set_priv(True)
    maker.add_tracker(announce_url)
    libtorrent.set_piece_hashes(maker, str(Path(data_file).parent))
    Path(torrent_file).write_bytes(libtorrent.bencode(maker.generate()))
    hashes = libtorrent.torrent_info(torrent_file).info_hashes()
    print(hashes.v1, str(hashes.v2)[:40])


if __name__ == "__main__":
    main(*sys.argv[1:])
