package exp

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
)

var Kind = os.Getenv("KIND")
var Slack, _ = strconv.ParseFloat(cmp.Or(os.Getenv("SLACK"), "-1"), 64)
var Hosts, _ = strconv.Atoi(cmp.Or(os.Getenv("HOSTS"), "1"))

func Note(age int64, backing, surplus float64) {
	if os.Getenv("NOTE") != "" {
		fmt.Fprintf(os.Stderr, "NOTE age %d surplus %.2f%%\n", age, 100*surplus/backing)
	}
}

var Debug = os.Getenv("DBG") != ""
