package config

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

const (
	// gatewayListFile exists on a machine that has a gateway. It holds a signedGatewayList.
	gatewayListFile = "gateways.list"
	pemGatewayList  = "CLASSROOM GATEWAY LIST"
	// gatewayListPrefix precedes the signed bytes. No certificate, which has the same signer, starts with it.
	gatewayListPrefix = "classroom gateway list\x00"
)

// signedGatewayList is the format of membership.GatewayList.Signed.
type signedGatewayList struct {
	List      []byte `cbor:"1,keyasint"`
	Signature []byte `cbor:"2,keyasint"`
}

// FindLastNodeID returns the ID of the newest node whose addition the cluster file follows.
func (c *Cluster) FindLastNodeID() link.NodeID {
	lastID := c.LastNodeID
	for index := range c.Nodes {
		lastID = max(lastID, c.Nodes[index].ID)
	}
	return lastID
}

// DescribeGateway returns the entry of node, which is a gateway of c, in a membership.GatewayList.
func (c *Cluster) DescribeGateway(node *Node) membership.ListedGateway {
	return membership.ListedGateway{ID: node.ID, Description: node.GetDescription(), MinLastNodeID: min(node.ID, c.LastNodeID)}
}

// MatchesGatewayList reports whether list has exactly the gateways of c, at the same control addresses.
func (c *Cluster) MatchesGatewayList(list *membership.GatewayList) bool {
	gateways := c.GetNodes(RoleGateway)
	return len(gateways) == len(list.Gateways) && !slices.ContainsFunc(gateways, func(node *Node) bool {
		return !slices.ContainsFunc(list.Gateways, func(listed membership.ListedGateway) bool {
			return listed.Fingerprint == node.Fingerprint && listed.ControlAddress == formatAddress(node.ControlAddress)
		})
	})
}

// loadGatewayList signs the gateways of c with the authority's key or, without that, reads the result of an export.
func (c *Cluster) loadGatewayList() ([]byte, error) {
	authority, keyErr := c.loadAuthority()
	if keyErr != nil {
		blocks, err := readPEMFile(c.getSecretPath(gatewayListFile), pemGatewayList)
		if err != nil {
			return nil, fmt.Errorf("%w; export this machine from the cluster directory, because %s is needed to sign that file: %w",
				err, authorityKeyFile, keyErr)
		}
		return blocks[0], nil
	}
	list := membership.GatewayList{IssuedUnixNanoseconds: time.Now().UnixNano(), LastNodeID: c.FindLastNodeID()}
	for _, node := range c.GetNodes(RoleGateway) {
		list.Gateways = append(list.Gateways, c.DescribeGateway(node))
	}
	encoded := floor.EncodeBody(&list)
	// tls.X509KeyPair returns only keys that are signers.
	signer := authority.PrivateKey.(crypto.Signer)
	signature, err := crypto.SignMessage(signer, rand.Reader, append([]byte(gatewayListPrefix), encoded...), crypto.SHA256)
	return floor.EncodeBody(&signedGatewayList{List: encoded, Signature: signature}), err
}

// OpenGatewayList verifies signed against the DER-encoded certificate authorityCertificate, and retains it.
func OpenGatewayList(authorityCertificate, signed []byte) (*membership.GatewayList, error) {
	authority, err := x509.ParseCertificate(authorityCertificate)
	var envelope signedGatewayList
	if err == nil {
		err = floor.DecodeBody(signed, &envelope)
	}
	if err == nil {
		err = authority.CheckSignature(x509.ECDSAWithSHA256, append([]byte(gatewayListPrefix), envelope.List...), envelope.Signature)
	}
	list := &membership.GatewayList{Signed: signed}
	if err == nil {
		err = floor.DecodeBody(envelope.List, list)
	}
	if err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", gatewayListFile, authorityCertificateFile, err)
	}
	return list, nil
}
