package terminator

import (
	"fmt"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/knob"
)

// followEvery is how often the child looks which cores the node may use.
const followEvery = time.Second

// ownBinary is this very build, even after an upgrade has replaced its file.
func ownBinary() string { return "/proc/self/exe" }

// followNode keeps the child on the node's cores when an operator moves the node to others.
func followNode() {
	_ = os.WriteFile("/proc/self/comm", []byte("lanternhold-tls"), 0) // or ps would call it "exe"
	var followed, cores unix.CPUSet
	_ = unix.SchedGetaffinity(0, &followed)
	profiled := false
	for range time.Tick(followEvery) {
		if knob.Get("prof", 0) == 1 && !profiled {
			profiled = true
			f, _ := os.Create(fmt.Sprint(os.Getenv("KNOBS"), ".child", os.Getpid()))
			_ = pprof.StartCPUProfile(f)
			time.AfterFunc(10*time.Second, pprof.StopCPUProfile)
		}
		for pid, who := range map[int]string{os.Getpid(): "c", os.Getppid(): "p"} {
			threads, _ := procfs.AllThreads(pid)
			slices.SortFunc(threads, func(a, b procfs.Proc) int { return a.PID - b.PID })
			for i, thread := range threads {
				if i == 1 {
					_ = os.WriteFile(fmt.Sprintf("/proc/%d/timerslack_ns", thread.PID), fmt.Append(nil, 1000*knob.Get(who+"slack", 50)), 0)
				}
				_ = unix.SchedSetAttr(thread.PID, &unix.SchedAttr{Policy: uint32(knob.Get(who+"policy", 0)), Nice: int32(knob.Get(who+"nice", 0)), Runtime: uint64(knob.Get(who+"slice", 0)) * 1000}, 0)
			}
		}
		if err := unix.SchedGetaffinity(os.Getppid(), &cores); err != nil || cores == followed {
			continue
		}
		followed = cores
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			_ = unix.SchedSetaffinity(thread.PID, &cores) // it may have ended
		}
	}
}
