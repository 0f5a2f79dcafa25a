package wire

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// cutOffPeriod is the unit of class time in the version of an AttestationCutOffTeacher.
	cutOffPeriod = 10 * time.Second
	// cutOffPeriodCount is the number of periods for which one is valid.
	cutOffPeriodCount = 3
)

// NewCutOffTeacherAttestation returns an AttestationCutOffTeacher for classNow, without a signature.
func NewCutOffTeacherAttestation(classNow timeline.ClassTime) Attestation {
	return Attestation{Kind: AttestationCutOffTeacher, Version: uint32(max(classNow.Sub(0), 0)/cutOffPeriod) + cutOffPeriodCount}
}

// HasCutOffTeacher reports whether the AttestationCutOffTeacher is valid at classNow.
func (a *Attestations) HasCutOffTeacher(classNow timeline.ClassTime) bool {
	return classNow.Sub(0) < time.Duration(a[AttestationCutOffTeacher].Version)*cutOffPeriod
}
