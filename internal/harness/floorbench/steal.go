package floorbench

import "github.com/prometheus/procfs"

// readCPUTimes returns the counters of each CPU, by its number.
func readCPUTimes() (map[int64]procfs.CPUStat, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := files.Stat()
	return stat.CPU, err
}

// getStolenMilliseconds returns the most time that a virtual machine's host has taken from one CPU between two results of readCPUTimes.
func getStolenMilliseconds(earlier, later map[int64]procfs.CPUStat) (stolen float64) {
	for number := range later {
		stolen = max(stolen, 1000*(later[number].Steal-earlier[number].Steal))
	}
	return stolen
}
