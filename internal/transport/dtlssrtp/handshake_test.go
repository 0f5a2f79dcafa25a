package dtlssrtp

import (
	"bytes"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generateConfig(t testing.TB) Config {
	certificate, err := selfsign.GenerateSelfSigned()
	requireNoError(t, err)
	return Config{Certificate: certificate, VerifyPeer: func([][]byte) error { return nil }}
}

// deliverFlight passes datagrams to h as the transport does, and returns the answer.
func deliverFlight(h *Handshake, datagrams [][]byte) (answer [][]byte, err error) {
	for _, datagram := range datagrams {
		if err = h.AddDatagram(bytes.Clone(datagram)); err == nil && h.CanCompute() {
			var flight [][]byte
			flight, err = h.Compute()
			answer = append(answer, flight...)
		}
		if err != nil {
			break
		}
	}
	return answer, err
}

// flightFilter returns what arrives of the flight with index, which is 0 for the ClientHello.
type flightFilter func(index int, flight [][]byte) [][]byte

func keepFlight(_ int, flight [][]byte) [][]byte { return flight }

func runPair(t testing.TB, clientConfig, serverConfig Config, filter flightFilter) (client, server *Handshake, err error) {
	client, flight, err := NewClient(clientConfig)
	requireNoError(t, err)
	server = NewServer(serverConfig)
	for index, receiver := range []*Handshake{server, client, server, client} {
		if flight, err = deliverFlight(receiver, filter(index, flight)); err != nil {
			break
		}
	}
	return client, server, err
}

func splitRecords(flight [][]byte) (records [][]byte) {
	for _, datagram := range flight {
		unpacked, _ := recordlayer.UnpackDatagram(datagram)
		records = append(records, unpacked...)
	}
	return records
}

func isPlaintextMessage(record []byte) bool {
	return protocol.ContentType(record[0]) == protocol.ContentTypeHandshake && record[4] == 0
}

// splitFragment returns two records that cover the fragment in record, and may overlap.
func splitFragment(random *rand.Rand, record []byte) [][]byte {
	var header handshake.Header
	_ = header.Unmarshal(record[recordlayer.FixedHeaderSize:])
	data := record[recordlayer.FixedHeaderSize+handshake.HeaderLength:]
	end := random.IntN(len(data) + 1)
	var writer flightWriter
	for _, part := range [][2]int{{0, end}, {random.IntN(end + 1), len(data)}} {
		partHeader := header
		partHeader.FragmentOffset, partHeader.FragmentLength = header.FragmentOffset+uint32(part[0]), uint32(part[1]-part[0])
		prefix, _ := partHeader.Marshal()
		writer.writePlaintext(protocol.ContentTypeHandshake, prefix, data[part[0]:part[1]])
	}
	return splitRecords(writer.takeFlight())
}

func TestEndsAgreeDespiteFragmentsReorderingAndRepeats(t *testing.T) {
	config := generateConfig(t)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		config.Certificate.Certificate = [][]byte{config.Certificate.Certificate[0], make([]byte, 1+random.IntN(3000))}
		client, server, err := runPair(t, config, config, func(_ int, flight [][]byte) (datagrams [][]byte) {
			if slices.ContainsFunc(flight, func(datagram []byte) bool { return len(datagram) > maxDatagramSize }) {
				t.Fatalf("seed %d: a datagram exceeds %d bytes", seed, maxDatagramSize)
			}
			for _, record := range splitRecords(slices.Concat(flight, flight)) {
				if isPlaintextMessage(record) {
					datagrams = append(datagrams, splitFragment(random, record)...)
				} else {
					datagrams = append(datagrams, record)
				}
			}
			random.Shuffle(len(datagrams), func(a, b int) { datagrams[a], datagrams[b] = datagrams[b], datagrams[a] })
			return datagrams
		})
		a, b := client.GetKeys(), server.GetKeys()
		if err != nil || a == nil || b == nil || a.Send != b.Receive || a.Receive != b.Send || a.Send == a.Receive {
			t.Fatalf("seed %d: the error is %v and the keys are %v and %v, expected matching keys", seed, err, a, b)
		}
		if alert := a.Records.SealCloseNotify(); !b.Records.IsClosingAlert(alert) || a.Records.IsClosingAlert(alert) {
			t.Fatalf("seed %d: expected only the server to accept the client's close_notify", seed)
		}
	}
}

func TestPeerWithoutTheKeyOrARefusedCertificateGetsNoKeys(t *testing.T) {
	valid := generateConfig(t)
	wrongKey, refusing, anonymous := valid, valid, valid
	wrongKey.Certificate.PrivateKey = generateConfig(t).Certificate.PrivateKey
	refusing.VerifyPeer = func([][]byte) error { return errors.New("unknown fingerprint") }
	anonymous.Certificate = tls.Certificate{PrivateKey: valid.Certificate.PrivateKey}
	for name, config := range map[string]Config{"wrong key": wrongKey, "refusal": refusing, "no certificate": anonymous} {
		for _, pair := range [][2]Config{{config, valid}, {valid, config}} {
			if client, server, err := runPair(t, pair[0], pair[1], keepFlight); err == nil || client.GetKeys() != nil || server.GetKeys() != nil {
				t.Errorf("%s: the error is %v, expected a failure without keys", name, err)
			}
		}
	}
}

func TestChangeOfAnyMessageByteYieldsNoKeys(t *testing.T) {
	config, random := generateConfig(t), rand.New(rand.NewPCG(1, 0))
	for range 1500 {
		changedIndex := random.IntN(4)
		client, server, _ := runPair(t, config, config, func(index int, flight [][]byte) [][]byte {
			records := slices.DeleteFunc(splitRecords(flight), func(record []byte) bool {
				return protocol.ContentType(record[0]) != protocol.ContentTypeHandshake
			})
			if index == changedIndex {
				content := records[random.IntN(len(records))][recordlayer.FixedHeaderSize:]
				content[random.IntN(len(content))] ^= 1 << random.IntN(8)
			}
			return records
		})
		if client.GetKeys() != nil || server.GetKeys() != nil && changedIndex < 3 {
			t.Fatalf("a change of flight %d has yielded keys", changedIndex)
		}
	}
}

// A client that holds only another's certificate can compute the Finished message, but cannot sign.
func TestServerRequiresCertificateVerifyAndAnEncryptedFinished(t *testing.T) {
	config := generateConfig(t)
	for _, test := range []struct{ isSigned, isEncrypted bool }{{true, true}, {false, true}, {true, false}} {
		client, flight, err := NewClient(config)
		requireNoError(t, err)
		client.steps = slices.Clone(clientSteps)
		client.steps[4].handle = func(h *Handshake, _ handshake.Message, _ []byte) error {
			requireNoError(t, h.generateEphemeralKey())
			requireNoError(t, h.writeMessages(&handshake.MessageCertificate{Certificate: config.Certificate.Certificate},
				&handshake.MessageClientKeyExchange{PublicKey: h.ephemeralKey.PublicKey().Bytes()}))
			requireNoError(t, h.deriveKeys())
			if signature, _ := h.signMessage(h.transcript); test.isSigned {
				requireNoError(t, h.writeMessages(&handshake.MessageCertificateVerify{
					HashAlgorithm: ownAlgorithm.Hash, SignatureAlgorithm: ownAlgorithm.Signature, Signature: signature,
				}))
			}
			if verifyData, _ := h.computeVerifyData(false, h.transcript); !test.isEncrypted {
				return h.writeMessages(&handshake.MessageFinished{VerifyData: verifyData})
			}
			return h.writeFinished()
		}
		server := NewServer(config)
		for _, receiver := range []*Handshake{server, client, server} {
			flight, _ = deliverFlight(receiver, flight)
		}
		if hasKeys := server.GetKeys() != nil; hasKeys != (test.isSigned && test.isEncrypted) {
			t.Errorf("%+v: hasKeys is %v at the server, expected the opposite", test, hasKeys)
		}
	}
}

func TestFatalAlertEndsTheHandshake(t *testing.T) {
	if err := NewServer(generateConfig(t)).AddDatagram(EncodeFailure()); err == nil {
		t.Error("AddDatagram returned nil for a fatal alert, expected an error")
	}
}

func FuzzReplacedFlight(f *testing.F) {
	config := generateConfig(f)
	_, _, err := runPair(f, config, config, func(index int, flight [][]byte) [][]byte {
		f.Add(uint8(index), flight[0])
		return flight
	})
	requireNoError(f, err)
	f.Fuzz(func(t *testing.T, replacedIndex uint8, datagram []byte) {
		client, _, _ := runPair(t, config, config, func(index int, flight [][]byte) [][]byte {
			if index == int(replacedIndex%4) {
				return [][]byte{datagram}
			}
			return flight
		})
		if client.GetKeys() != nil {
			t.Error("the client has keys, although a flight was replaced")
		}
	})
}

func BenchmarkBothEnds(b *testing.B) {
	config := generateConfig(b)
	b.ReportAllocs()
	for b.Loop() {
		_, _, err := runPair(b, config, config, keepFlight)
		requireNoError(b, err)
	}
}
