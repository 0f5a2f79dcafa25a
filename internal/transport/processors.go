package transport

import (
	"runtime"
	"sync"
)

// reservedProcessors is process-wide because GOMAXPROCS is.
var reservedProcessors struct {
	sync.Mutex
	count int
}

// reserveProcessors raises GOMAXPROCS, if needed, to the number of running loops and handshake slots,
// and returns the function that ends the reservation. A loop keeps its scheduler processor while it
// waits in the kernel. Without a spare one, other goroutines run only after the runtime's monitor has
// taken it away, and the loop then queues behind them (journal/decisions/transport.md). The CPUs that the
// process may use do not change: the kernel shares them between the threads.
func reserveProcessors(count int) (release func()) {
	reservedProcessors.Lock()
	defer reservedProcessors.Unlock()
	reservedProcessors.count += count
	if reservedProcessors.count > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(reservedProcessors.count)
	}
	return func() {
		reservedProcessors.Lock()
		defer reservedProcessors.Unlock()
		reservedProcessors.count -= count
	}
}
