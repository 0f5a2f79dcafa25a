package placement

import (
	"encoding/binary"
	"math"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
)

// Load is what a relay reports about itself.
type Load struct {
	ViewerCount, StandbyCount int
	// Utilization is the larger of the shares of its workers' time and of its bandwidth in use.
	Utilization              float64
	IsOverloaded, IsDraining bool
	// ChangeDigest is zero unless all of its workers have the same.
	ChangeDigest ChangeDigest
}

// ChangeDigest identifies a gateway's list of the classes whose cores have changed.
type ChangeDigest [4]byte

// Report is the load of one relay. A gateway's summary of its region is a list of them.
type Report struct {
	Relay link.NodeID
	Load
}

const (
	utilizationScale = 1000
	overloadedFlag   = 1
	drainingFlag     = 2
)

// AppendReports appends the encoding of reports.
func AppendReports(dst []byte, reports ...Report) []byte {
	for _, report := range reports {
		flags := 0
		if report.IsOverloaded {
			flags |= overloadedFlag
		}
		if report.IsDraining {
			flags |= drainingFlag
		}
		for _, value := range [...]int{
			int(report.Relay), report.ViewerCount, report.StandbyCount, int(min(report.Utilization, 1) * utilizationScale), flags,
		} {
			dst = codec.AppendUint(dst, max(value, 0))
		}
		dst = codec.AppendUint(dst, binary.BigEndian.Uint32(report.ChangeDigest[:]))
	}
	return dst
}

// DecodeReports decodes what AppendReports encodes.
func DecodeReports(message []byte) (reports []Report, err error) {
	reader := codec.NewReader(message)
	for reader.Len() > 0 && reader.Err() == nil {
		report := Report{Relay: link.NodeID(reader.ReadUint(math.MaxUint16))}
		report.ViewerCount, report.StandbyCount = int(reader.ReadUint(math.MaxInt32)), int(reader.ReadUint(math.MaxInt32))
		report.Utilization = float64(reader.ReadUint(utilizationScale)) / utilizationScale
		flags := reader.ReadUint(overloadedFlag | drainingFlag)
		report.IsOverloaded, report.IsDraining = flags&overloadedFlag != 0, flags&drainingFlag != 0
		binary.BigEndian.PutUint32(report.ChangeDigest[:], uint32(reader.ReadUint(math.MaxUint32)))
		reports = append(reports, report)
	}
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	return reports, nil
}
