package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"reflect"

	"zuhra.academy/classroom/internal/cpu/prefetch"
	"zuhra.academy/classroom/internal/timeline"
)

// SRTP with AEAD_AES_128_GCM (RFC 7714). A connection sends with one SSRC and receives up to maxSSRCCount.
const (
	rtpHeaderSize = 12
	srtpTagSize   = 16
	srtpOverhead  = rtpHeaderSize + srtpTagSize
	srtpKeySize   = 16
	srtpSaltSize  = 12

	rtpVersion2      = 0x80
	rtpPaddingFlag   = 0x20
	rtpExtensionFlag = 0x10
	// defaultPayloadType is Chromium's for Opus. A server adopts the one that its peer sends.
	defaultPayloadType = 111

	// Key derivation labels of RFC 3711, section 4.3.1.
	labelEncryptionKey = 0
	labelSalt          = 2
)

// srtpCipher is one direction's session key and salt.
type srtpCipher struct {
	aead cipher.AEAD
	salt [srtpSaltSize]byte
}

// prefetchKeys prefetches the round keys and the hash table, to which aead points.
func (c *srtpCipher) prefetchKeys() {
	if state := reflect.ValueOf(c.aead); state.Kind() == reflect.Pointer {
		prefetch.LoadRange(state.Pointer(), state.Type().Elem().Size())
	}
}

func newSRTPCipher(masterKey, masterSalt []byte) (srtpCipher, error) {
	master, err := aes.NewCipher(masterKey)
	if err != nil {
		return srtpCipher{}, fmt.Errorf("load SRTP master key: %w", err)
	}
	// Neither value is longer than a block, so the counter mode of the derivation is one encryption.
	deriveBlock := func(label byte) []byte {
		block := make([]byte, aes.BlockSize)
		copy(block, masterSalt)
		block[7] ^= label
		master.Encrypt(block, block)
		return block
	}
	session, err := aes.NewCipher(deriveBlock(labelEncryptionKey))
	if err != nil {
		return srtpCipher{}, fmt.Errorf("load SRTP session key: %w", err)
	}
	aead, err := cipher.NewGCM(session)
	if err != nil {
		return srtpCipher{}, fmt.Errorf("create SRTP cipher: %w", err)
	}
	return srtpCipher{aead: aead, salt: [srtpSaltSize]byte(deriveBlock(labelSalt))}, nil
}

// fillNonce writes (0x0000, ssrc, 48-bit index) XOR salt. index is rollover counter and sequence number.
func (c *srtpCipher) fillNonce(nonce *[srtpSaltSize]byte, ssrc uint32, index uint64) []byte {
	binary.BigEndian.PutUint32(nonce[:], binary.BigEndian.Uint32(c.salt[:])^ssrc>>16)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(c.salt[4:])^uint64(ssrc)<<48^index)
	return nonce[:]
}

type srtpSender struct {
	srtpCipher
	// lastIndex is the index of the previous packet. It cannot reach 2^48, so no nonce repeats.
	lastIndex uint64
	// origin is the instant of RTP timestamp 0.
	origin      timeline.Instant
	ssrc        uint32
	payloadType uint8
}

// appendPacket appends payload to destination as the next SRTP packet. nonce is scratch space.
func (s *srtpSender) appendPacket(destination, payload []byte, now timeline.Instant, nonce *[srtpSaltSize]byte) []byte {
	s.lastIndex++
	// The timestamp follows Opus's 48 kHz clock, plus one per packet so that it always increases.
	timestamp := uint32(uint64(now-s.origin)*48/1000 + s.lastIndex)
	start := len(destination)
	destination = append(destination, rtpVersion2, s.payloadType)
	destination = binary.BigEndian.AppendUint16(destination, uint16(s.lastIndex))
	destination = binary.BigEndian.AppendUint32(destination, timestamp)
	destination = binary.BigEndian.AppendUint32(destination, s.ssrc)
	return s.aead.Seal(destination, s.fillNonce(nonce, s.ssrc, s.lastIndex), payload, destination[start:])
}

type srtpReceiver struct {
	srtpCipher
	// The embedded stream is that of the first authenticated packet that is more than padding.
	srtpStream
	hasSSRC bool
	// otherStreams is empty except for a publishing browser, which gets 100 packets/s from each SSRC.
	otherStreams []srtpStream
}

// srtpStream is the replay window of one SSRC.
type srtpStream struct {
	ssrc uint32
	// highestIndex is the largest index received. Bit index%replayWindowSize of received is set for
	// the received indexes among the replayWindowSize up to it.
	highestIndex uint64
	received     [replayWindowSize / 64]uint64
}

type srtpVerdict uint8

const (
	// srtpNewest is an authentic packet with the highest index of its SSRC so far.
	srtpNewest srtpVerdict = iota
	srtpReordered
	// srtpProbe is authentic padding of an SSRC that has carried no payload.
	srtpProbe
	srtpMalformed
	srtpReplayed
	srtpUnauthenticated
)

func getSSRC(packet []byte) uint32 { return binary.BigEndian.Uint32(packet[8:]) }

// measureRTPHeader returns the size of the header with its CSRCs and extension, or 0 if packet is too
// short for that and a tag.
func measureRTPHeader(packet []byte) int {
	if len(packet) < srtpOverhead {
		return 0
	}
	size := rtpHeaderSize + 4*int(packet[0]&0x0f)
	if packet[0]&rtpExtensionFlag != 0 {
		if len(packet) < size+4 {
			return 0
		}
		size += 4 + 4*int(binary.BigEndian.Uint16(packet[size+2:]))
	}
	if len(packet) < size+srtpTagSize {
		return 0
	}
	return size
}

// openPacket authenticates packet, which it leaves unchanged, and returns the payload without
// padding in buffer. nonce is scratch space.
func (r *srtpReceiver) openPacket(buffer, packet []byte, nonce *[srtpSaltSize]byte) ([]byte, srtpVerdict) {
	headerSize := measureRTPHeader(packet)
	if headerSize == 0 {
		return nil, srtpMalformed
	}
	ssrc, index := getSSRC(packet), uint64(binary.BigEndian.Uint16(packet[2:]))
	stream := r.findStream(ssrc)
	if stream == nil && 1+len(r.otherStreams) == maxSSRCCount {
		return nil, srtpUnauthenticated
	}
	if stream != nil {
		// The nearest index with this sequence number (RFC 3711, appendix A), unless it is negative.
		if nearest := int64(stream.highestIndex) + int64(int16(index-stream.highestIndex)); nearest >= 0 {
			index = uint64(nearest)
		}
		if stream.isReplayed(index) {
			return nil, srtpReplayed
		}
	}
	header, ciphertext := packet[:headerSize], packet[headerSize:]
	payload, err := r.aead.Open(buffer[:0], r.fillNonce(nonce, ssrc, index), ciphertext, header)
	if err != nil && stream == nil {
		// A peer starts at any sequence number, and every packet before the first wrap may be lost.
		index += 1 << 16
		payload, err = r.aead.Open(buffer[:0], r.fillNonce(nonce, ssrc, index), ciphertext, header)
	}
	if err != nil {
		return nil, srtpUnauthenticated
	}
	if packet[0]&rtpPaddingFlag != 0 {
		if len(payload) == 0 || int(payload[len(payload)-1]) > len(payload) {
			return nil, srtpMalformed
		}
		payload = payload[:len(payload)-int(payload[len(payload)-1])]
		if len(payload) == 0 && stream == nil {
			return nil, srtpProbe
		}
	}
	verdict := srtpReordered
	if stream == nil || index > stream.highestIndex {
		verdict = srtpNewest
	}
	if stream == nil {
		stream = r.addStream(ssrc)
	}
	stream.markReceived(index)
	return payload, verdict
}

func (r *srtpReceiver) findStream(ssrc uint32) *srtpStream {
	if r.hasSSRC && ssrc == r.ssrc {
		return &r.srtpStream
	}
	for index := range r.otherStreams {
		if r.otherStreams[index].ssrc == ssrc {
			return &r.otherStreams[index]
		}
	}
	return nil
}

func (r *srtpReceiver) addStream(ssrc uint32) *srtpStream {
	if !r.hasSSRC {
		r.ssrc, r.hasSSRC = ssrc, true
		return &r.srtpStream
	}
	r.otherStreams = append(r.otherStreams, srtpStream{ssrc: ssrc})
	return &r.otherStreams[len(r.otherStreams)-1]
}

func (s *srtpStream) isReplayed(index uint64) bool {
	if index > s.highestIndex {
		return false
	}
	return s.highestIndex-index >= replayWindowSize || s.received[index%replayWindowSize/64]&(1<<(index%64)) != 0
}

func (s *srtpStream) markReceived(index uint64) {
	if index >= s.highestIndex+replayWindowSize {
		s.highestIndex = index
		clear(s.received[:])
	}
	for s.highestIndex < index {
		s.highestIndex++
		s.received[s.highestIndex%replayWindowSize/64] &^= 1 << (s.highestIndex % 64)
	}
	s.received[index%replayWindowSize/64] |= 1 << (index % 64)
}
