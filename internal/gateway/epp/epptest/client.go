// Package epptest is a plain EPP client, for the gateway's tests and its benchmark.
package epptest

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/gateway/epp"
)

// patience only keeps a test that has gone wrong from hanging.
const patience = 2 * time.Minute

// A Gateway is what a client needs to know of one.
type Gateway struct{ Addr, Dir, ID, Password string }

// TLS returns the settings of a client that has the files from epp.Init.
func (g Gateway) TLS() (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(g.Dir, epp.ClientCertificateFile), filepath.Join(g.Dir, epp.ClientKeyFile))
	if err != nil {
		return nil, err
	}
	trusted, err := os.ReadFile(filepath.Join(g.Dir, epp.ServerCertificateFile))
	config := &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(trusted)
	return config, err
}

// A Session is one connection.
type Session struct{ *tls.Conn }

// Dial connects, and reads the greeting.
func (g Gateway) Dial() (Session, error) {
	config, err := g.TLS()
	if err != nil {
		return Session{}, err
	}
	conn, err := tls.Dial("tcp", g.Addr, config)
	if err != nil {
		return Session{}, err
	}
	if _, err := (Session{conn}).Receive(); err != nil {
		return Session{}, errors.Join(err, conn.Close())
	}
	return Session{conn}, nil
}

// LogIn connects, and logs in with every service.
func (g Gateway) LogIn() (Session, error) {
	s, err := g.Dial()
	if err != nil {
		return s, err
	}
	if _, err := s.Want(1000, Login(g.ID, "<pw>"+g.Password+"</pw>", "domain-1.0", "host-1.0", "contact-1.0")); err != nil {
		return Session{}, errors.Join(err, s.Close())
	}
	return s, nil
}

// Send returns the reply to a frame.
func (s Session) Send(frame string) (*Reply, error) {
	if err := epp.WriteFrame(s, []byte(frame)); err != nil {
		return nil, err
	}
	return s.Receive()
}

// Want is Send for a frame that must get a certain result code.
func (s Session) Want(code int, frame string) (*Reply, error) {
	r, err := s.Send(frame)
	if err == nil && r.Code != code {
		err = fmt.Errorf("got %d and not %d: %s\nfor %.1000s", r.Code, code, r.Get("msg"), frame)
	}
	return r, err
}

// A Reply is a greeting, whose Code is 0, or a response.
type Reply struct {
	Code   int
	XML    string
	values map[string][]string
}

// Receive reads a frame, which must be well-formed XML.
func (s Session) Receive() (*Reply, error) {
	s.SetReadDeadline(time.Now().Add(patience))
	text, err := epp.ReadFrame(s, 1<<20)
	if err != nil {
		return nil, err
	}
	r, decoder, tag := &Reply{XML: string(text), values: map[string][]string{}}, xml.NewDecoder(bytes.NewReader(text)), ""
	for {
		token, err := decoder.Token()
		if err == io.EOF {
			r.Code, _ = strconv.Atoi(r.Get("result@code"))
			return r, nil
		} else if err != nil {
			return nil, err
		}
		switch token := token.(type) {
		case xml.StartElement:
			tag = token.Name.Local
			for _, a := range token.Attr {
				r.values[tag+"@"+a.Name.Local] = append(r.values[tag+"@"+a.Name.Local], a.Value)
			}
		case xml.CharData:
			r.values[tag] = append(r.values[tag], string(token))
		}
	}
}

// Get returns the text of every element with a local name, such as "hostObj", or of an attribute, such as "status@s", with spaces between.
func (r *Reply) Get(name string) string { return strings.Join(r.values[name], " ") }

// Command returns a frame with a new clTRID.
func Command(body string) string {
	return `<epp xmlns="urn:ietf:params:xml:ns:epp-1.0"><command>` + body + "<clTRID>" + rand.Text() + "</clTRID></command></epp>"
}

// Login returns a login that names some objects, such as "domain-1.0". The passwords are XML.
func Login(id, passwords string, objects ...string) string {
	return Command("<login><clID>" + id + "</clID>" + passwords + "<options><version>1.0</version><lang>en</lang></options><svcs>" +
		Each("<objURI>urn:ietf:params:xml:ns:%s</objURI>", objects...) +
		"<svcExtension><extURI>urn:ietf:params:xml:ns:secDNS-1.1</extURI></svcExtension></svcs></login>")
}

// Object returns a command such as the "create" of a "domain". The verb may have attributes. Any secDNS is the content of that extension.
func Object(verb, kind, fields string, secDNS ...string) string {
	tag, _, _ := strings.Cut(verb, " ")
	return Command(fmt.Sprintf(`<%s><%s xmlns="urn:ietf:params:xml:ns:%s-1.0">%s</%[2]s></%[2]s>`, verb, tag, kind, fields) +
		Each(`<extension><`+tag+` xmlns="urn:ietf:params:xml:ns:secDNS-1.1">%s</`+tag+`></extension>`, secDNS...))
}

// Domain is Object for one domain.
func Domain(verb, name, fields string, secDNS ...string) string {
	return Object(verb, "domain", "<name>"+name+"</name>"+fields, secDNS...)
}

// NewContact returns the command that creates a contact with no more than it needs.
func NewContact(id string) string {
	return Object("create", "contact", "<id>"+id+`</id><postalInfo type="int"><name>Ada Quill</name><addr><city>Leeds</city><cc>GB</cc></addr></postalInfo>`+
		"<email>ada@example.org</email><authInfo><pw/></authInfo>")
}

// Servers returns an <ns> that needs no host objects.
func Servers(hosts ...string) string {
	return "<ns>" + Each("<hostAttr><hostName>%s</hostName></hostAttr>", hosts...) + "</ns>"
}

// Each fills in a format once for each value.
func Each(format string, values ...string) (text string) {
	for _, value := range values {
		text += fmt.Sprintf(format, value)
	}
	return text
}
