package enrolment

import (
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/membership"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newTestRequest(t testing.TB, role string, token *Token) (*Identity, Request) {
	identity := requireValue(LoadIdentity(filepath.Join(t.TempDir(), "identity.json")))
	return identity, requireValue(identity.SignRequest(Statement{Description: membership.Description{
		Role: role, Region: "north", Machine: "m1", ControlAddress: "127.0.0.1:2", MediaAddress: "127.0.0.1:1",
	}}, token))
}

func TestChangedRequestHasNeitherSignature(t *testing.T) {
	token, random := NewToken(auth.Fingerprint{1}), rand.New(rand.NewPCG(1, 2))
	_, request := newTestRequest(t, "relay", &token)
	stored := &membership.Token{PublicKey: token.GetPublicKey()}
	if _, _, err := request.OpenStatement(); err != nil || !request.HasTokenSignature(stored) || request.HasTokenSignature(nil) {
		t.Fatalf("the original request has the error %v, or the wrong token's signature", err)
	}
	for index := range request.Statement {
		changed := request
		changed.Statement = slices.Clone(request.Statement)
		changed.Statement[index] ^= 1 << random.IntN(8)
		if _, _, err := changed.OpenStatement(); err == nil || changed.HasTokenSignature(stored) {
			t.Fatalf("a change of byte %d was accepted", index)
		}
	}
	_, request = newTestRequest(t, "floor", &token)
	if _, _, err := request.OpenStatement(); err == nil {
		t.Error("a floor node's request was accepted")
	}
}

func TestReplyMustChainToTheAuthorityOfTheToken(t *testing.T) {
	now := time.Now()
	own, other := requireValue(auth.NewAuthority(now)), requireValue(auth.NewAuthority(now))
	token := NewToken(auth.GetFingerprint(own.Leaf.Raw))
	identity, _ := newTestRequest(t, "relay", &token)
	verifyReply := func(signer, named tls.Certificate, publicKey any) error {
		gateway := requireValue(auth.NewNodeCertificate(signer, 1, now))
		chain := requireValue(auth.IssueMemberChain(&gateway, 9, "relay", publicKey, now))
		_, _, err := identity.VerifyReply(&Reply{ID: 9, Chain: chain, Authority: named.Leaf.Raw}, &token)
		return err
	}
	key := requireValue(identity.GetMediaCertificate()).Leaf.PublicKey
	if err := verifyReply(own, own, key); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(verifyReply(other, other, key), ErrForeignAuthority) || verifyReply(other, own, key) == nil ||
		verifyReply(own, own, other.Leaf.PublicKey) == nil {
		t.Error("a reply with another authority, signer or key was accepted")
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add("\ufeff" + new(NewToken(auth.Fingerprint{1})).Encode() + "\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := ParseToken(text); err == nil && requireValue(ParseToken(token.Encode())) != token {
			t.Errorf("the token of %q does not survive its encoding", text)
		}
	})
}

func FuzzOpenStatement(f *testing.F) {
	_, request := newTestRequest(f, "core", &Token{})
	f.Add(request.Statement, request.NodeSignature)
	f.Fuzz(func(t *testing.T, encoded, signature []byte) {
		statement, _, err := (&Request{Statement: encoded, NodeSignature: signature}).OpenStatement()
		if err == nil && statement.Description.Role != "core" {
			t.Errorf("the unsigned statement %+v was accepted", statement)
		}
	})
}
