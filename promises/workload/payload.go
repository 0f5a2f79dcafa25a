package workload

import (
	"encoding/binary"
	"hash/crc32"

	"zuhra.academy/classroom/promises/history"
)

// encodePayload returns about size bytes: header, random filler, and a checksum that also covers className.
func encodePayload(className string, header history.Payload, size int, random generator) []byte {
	payload, _ := binary.Append(make([]byte, 0, size+16), binary.BigEndian, header) // It cannot fail for a fixed-size struct.
	for len(payload) < size-crc32.Size {
		payload = binary.BigEndian.AppendUint64(payload, random.Uint64())
	}
	return binary.BigEndian.AppendUint32(payload, computeChecksum(className, payload))
}

// decodePayload returns the header of payload, and whether encodePayload produced it for className.
func decodePayload(className string, payload []byte) (header history.Payload, isValid bool) {
	end := len(payload) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(payload[end:]) != computeChecksum(className, payload[:end]) {
		return header, false
	}
	_, err := binary.Decode(payload[:end], binary.BigEndian, &header)
	return header, err == nil
}

func computeChecksum(className string, content []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(className)), crc32.IEEETable, content)
}
