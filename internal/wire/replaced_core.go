package wire

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// replacedCorePeriod is the unit of class time in the version of an AttestationReplacedCore.
	replacedCorePeriod = 10 * time.Second
	// replacedCorePeriodCount is the number of periods for which one is valid.
	replacedCorePeriodCount = 3
)

// NewReplacedCoreAttestation returns an AttestationReplacedCore for classNow, without a signature.
func NewReplacedCoreAttestation(classNow timeline.ClassTime) Attestation {
	return Attestation{Kind: AttestationReplacedCore, Version: uint32(max(classNow.Sub(0), 0)/replacedCorePeriod) + replacedCorePeriodCount}
}

// HasTeacherAtReplacedCore reports whether the AttestationReplacedCore is valid at classNow.
func (a *Attestations) HasTeacherAtReplacedCore(classNow timeline.ClassTime) bool {
	return classNow.Sub(0) < time.Duration(a[AttestationReplacedCore].Version)*replacedCorePeriod
}
