package quality

import (
	"encoding/binary"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/tombstone"
)

// This file defines the keys of the store. Integers are big-endian, and a partition is a UTC day and a class ID.
//
//	m                                                  storeInfo
//	p PARTITION                                        partition
//	d PARTITION s STUDENT MINUTE SESSION               record
//	d PARTITION g DIMENSION QUARTER LABEL              quarterSums
//	u CLASS QUARTER                                    Usage
//	o UNTIL                                            the start of an outage of the gateway
//	x START                                            the end of a deleted range whose files have yet to be rewritten
//
// The retention and the deletion of a class remove whole partitions, and an erasure removes one range from each.
const (
	keyInfo      = 'm'
	keyPartition = 'p'
	keyData      = 'd'
	keyUsage     = 'u'
	keyOutage    = 'o'
	keyPurge     = 'x'

	keyStudent = 's'
	keyGroup   = 'g'
)

// studentKey is the start of the digest by which tombstones name a student. The store never has a student's ID.
type studentKey [16]byte

func getStudentKey(digest tombstone.Digest) studentKey { return studentKey(digest[:]) }

func computeStudentKey(user class.UserID) studentKey {
	return getStudentKey(tombstone.ComputeDigest(tombstone.AllClasses, user))
}

// partitionID identifies the records of one class on one UTC day.
type partitionID struct {
	// Day is the first minute of the day.
	Day   minute
	Class class.ID
}

func getPartitionID(id class.ID, m minute) partitionID { return partitionID{m - m%minutesPerDay, id} }

func appendInteger[T ~uint32](key []byte, value T) []byte {
	return binary.BigEndian.AppendUint32(key, uint32(value))
}

func (p partitionID) newKey(kind byte) []byte {
	return appendInteger(appendInteger(append(make([]byte, 0, 48), kind), p.Day), p.Class)
}

func (p partitionID) newStudentPrefix(student studentKey) []byte {
	return append(append(p.newKey(keyData), keyStudent), student[:]...)
}

// newMinutePrefix returns the prefix of the keys of all of a student's sessions in the minute m.
func (p partitionID) newMinutePrefix(student studentKey, m minute) []byte {
	return appendInteger(p.newStudentPrefix(student), m)
}

// parseRecordKey returns the last two fields of a record's key.
func parseRecordKey(key []byte) (m minute, session uint64) {
	return minute(binary.BigEndian.Uint32(key[len(key)-12:])), binary.BigEndian.Uint64(key[len(key)-8:])
}

// groupPrefixSize is the size of a group's key without its label.
const groupPrefixSize = 1 + 8 + 1 + 1 + 4

// newGroupKey returns the key of the quarter that contains m.
func (p partitionID) newGroupKey(dimension Dimension, m minute, label string) []byte {
	return append(appendInteger(append(p.newKey(keyData), keyGroup, byte(dimension)), m-m%minutesPerQuarter), label...)
}

// parseGroupKey returns the first minute of the quarter, and the label, which aliases key.
func parseGroupKey(key []byte) (start minute, label []byte) {
	return minute(binary.BigEndian.Uint32(key[groupPrefixSize-4:])), key[groupPrefixSize:]
}

// newUsageKey returns the key of the quarter that contains m.
func newUsageKey(id class.ID, m minute) []byte {
	return appendInteger(appendInteger([]byte{keyUsage}, id), m-m%minutesPerQuarter)
}

func parseUsageKey(key []byte) (id class.ID, start minute) {
	return class.ID(binary.BigEndian.Uint32(key[1:])), minute(binary.BigEndian.Uint32(key[5:]))
}

// getPrefixEnd returns the lowest key above all keys that start with prefix. The first byte of every key is a letter, so one exists.
func getPrefixEnd(prefix []byte) []byte {
	end := slices.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
