# Reads a failed step's output, and prints its failed tests with their first assertions.
#
# Go prints what a test logs just as it prints what fails it. So the first file lists the
# calls that only log, as `git grep -n` prints them.
FILENAME == ARGV[1] {
	split($0, call, ":")
	sub(/.*\//, "", call[1])
	logs[call[1] ":" call[2] ":"]
	next
}

function show(line) {
	sub(/^[ \t]+/, "", line)
	gsub(/[ \t]+/, " ", line)
	print (line ~ /^(--- )?FAIL/ ? "  " : "    ") substr(line, 1, 400)
	shown++
}

function quote(line) {
	if (room-- > 0) show(line)
}

BEGIN { room = room_max = 6 }

{ last[FNR % 10] = $0 }

/level=(INFO|WARN)/ || !NF { next }

/^ *--- FAIL|^FAIL\t/ { show($0); room = room_max; more = 0; next }

/^(panic|fatal error): |^WARNING: DATA RACE|^# / { room = room_max; quote($0); more = 3; next }

$1 ~ /^[a-z0-9_]+\.go:[0-9]+:$/ {
	more = ($1 in logs) ? 0 : 2
	if (more) quote($0)
	next
}

# The black box prints a table of its checks, and then what violated each.
/^ .* [0-9]+ +[0-9]+ +false$/ {
	quote($0)
	sub(/ +[0-9]+ +[0-9]+ +false$/, "")
	violated[$0]
	next
}

(check = substr($0, 1, index($0, ":") - 1)) in violated { quote($0); delete violated[check]; next }

/^(ok|FAIL|\?|\(it took)/ { more = 0 }

more-- > 0 { quote($0) }

END {
	if (!shown) for (i = FNR - 9; i <= FNR; i++) if (i > 0) show(last[i % 10])
}
