// Package hugepage puts the Go heap on transparent huge pages, which saves a process with thousands of viewers a
// TLB miss for most of its cache misses (journal/decisions/relay-hot-path.md, journal/decisions/load-generator.md). The runtime has no
// such option, but it reuses the lowest free addresses first. A failure only costs time.
package hugepage
