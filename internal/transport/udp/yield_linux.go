//go:build !portableudp

package udp

import _ "unsafe" // For go:linkname.

// yieldLocally passes through the scheduler without waking another thread, which runtime.Gosched would. The runtime
// keeps this name and signature for other modules (go.dev/issue/67401).
//
//go:linkname yieldLocally runtime.goyield
func yieldLocally()
