package epp

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	eppSpace        = "urn:ietf:params:xml:ns:epp-1.0"
	domainSpace     = "urn:ietf:params:xml:ns:domain-1.0"
	hostSpace       = "urn:ietf:params:xml:ns:host-1.0"
	contactSpace    = "urn:ietf:params:xml:ns:contact-1.0"
	secDNSSpace     = "urn:ietf:params:xml:ns:secDNS-1.1"
	secureCodeSpace = "urn:ietf:params:xml:ns:epp:secure-authinfo-transfer-1.0"
)

// spaces has the prefixes of the RFCs' examples. Replies keep to them, since clients such as Net::EPP find some elements by their prefix.
var spaces = map[string]string{"": eppSpace, "domain": domainSpace, "host": hostSpace, "contact": contactSpace, "secDNS": secDNSSpace}

// A code is a result code of RFC 5730, section 3.
type code int

const (
	completed              code = 1000
	actionPending          code = 1001
	noMessages             code = 1300
	ackToDequeue           code = 1301
	endingSession          code = 1500
	unknownCommand         code = 2000
	syntaxError            code = 2001
	useError               code = 2002
	missingParameter       code = 2003
	outOfRange             code = 2004
	badValue               code = 2005
	unimplementedVersion   code = 2100
	unimplementedCommand   code = 2101
	unimplementedOption    code = 2102
	unimplementedExtension code = 2103
	notTransferable        code = 2106
	badLogin               code = 2200
	notAuthorized          code = 2201
	badAuthInfo            code = 2202
	pendingTransfer        code = 2300
	notPendingTransfer     code = 2301
	objectExists           code = 2302
	noSuchObject           code = 2303
	statusProhibits        code = 2304
	associationProhibits   code = 2305
	againstPolicy          code = 2306
	unimplementedObject    code = 2307
	failed                 code = 2400
	failedAndClosing       code = 2500
	badLoginAndClosing     code = 2501
	tooManySessions        code = 2502
)

var codeTexts = map[code]string{
	completed:              "Command completed successfully",
	actionPending:          "Command completed successfully; action pending",
	noMessages:             "Command completed successfully; no messages",
	ackToDequeue:           "Command completed successfully; ack to dequeue",
	endingSession:          "Command completed successfully; ending session",
	unknownCommand:         "Unknown command",
	syntaxError:            "Command syntax error",
	useError:               "Command use error",
	missingParameter:       "Required parameter missing",
	outOfRange:             "Parameter value range error",
	badValue:               "Parameter value syntax error",
	unimplementedVersion:   "Unimplemented protocol version",
	unimplementedCommand:   "Unimplemented command",
	unimplementedOption:    "Unimplemented option",
	unimplementedExtension: "Unimplemented extension",
	notTransferable:        "Object is not eligible for transfer",
	badLogin:               "Authentication error",
	notAuthorized:          "Authorization error",
	badAuthInfo:            "Invalid authorization information",
	pendingTransfer:        "Object pending transfer",
	notPendingTransfer:     "Object not pending transfer",
	objectExists:           "Object exists",
	noSuchObject:           "Object does not exist",
	statusProhibits:        "Object status prohibits operation",
	associationProhibits:   "Object association prohibits operation",
	againstPolicy:          "Parameter value policy error",
	unimplementedObject:    "Unimplemented object service",
	failed:                 "Command failed",
	failedAndClosing:       "Command failed; server closing connection",
	badLoginAndClosing:     "Authentication error; server closing connection",
	tooManySessions:        "Session limit exceeded; server closing connection",
}

func (c code) String() string    { return strconv.Itoa(int(c)) }
func (c code) endsSession() bool { return c == endingSession || c >= failedAndClosing }

// A reply is the outcome of a command. One that refuses the command is also an error.
type reply struct {
	Code   code   `json:"code"`
	Detail string `json:"detail,omitempty"` // follows the code's standard text
	Data   *node  `json:"data,omitempty"`

	queue, extension *node
}

func done(data *node) *reply { return &reply{Code: completed, Data: data} }

// maxDetail bounds how much of a bad command a refusal repeats.
const maxDetail = 500

func refuse(c code, format string, args ...any) error {
	detail := strings.Join(strings.Fields(fmt.Sprintf(format, args...)), " ")
	return &reply{Code: c, Detail: fmt.Sprintf("%.*s", maxDetail, detail)}
}

func (r *reply) Error() string {
	if r.Detail == "" {
		return codeTexts[r.Code]
	}
	return codeTexts[r.Code] + ": " + r.Detail
}

// A transaction names one command and its reply.
type transaction struct {
	Client string `json:"client,omitempty"`
	Server string `json:"server"`
}

func (t transaction) node(tag string) *node {
	return element(tag, optional(":clTRID", t.Client), leaf(":svTRID", t.Server))
}

func (r *reply) node(t transaction) *node {
	result := element("result", leaf("msg", r.Error())).with("code", r.Code.String())
	return element("response", result, r.queue, wrapping("resData", r.Data), wrapping("extension", r.extension), t.node("trID"))
}

// A node is an element of a reply. A tag such as "domain:infData" enters that prefix's namespace, one such as ":svTRID" returns to EPP's
// own, and one with no colon stays in its parent's. Text reaches the client only through the XML encoder, which escapes it.
type node struct {
	Tag      string      `json:"tag"`
	Attrs    [][2]string `json:"attrs,omitempty"`
	Text     string      `json:"text,omitempty"`
	Children []*node     `json:"children,omitempty"`
}

func element(tag string, children ...*node) *node { return (&node{Tag: tag}).add(children...) }
func leaf(tag, text string) *node                 { return &node{Tag: tag, Text: text} }

// optional is leaf, or nil if there is no text.
func optional(tag, text string) *node {
	if text == "" {
		return nil
	}
	return leaf(tag, text)
}

// wrapping is element, or nil if there are no children.
func wrapping(tag string, children ...*node) *node {
	if n := element(tag, children...); len(n.Children) > 0 {
		return n
	}
	return nil
}

// date is nil for a time that is not known.
func date(tag string, t time.Time) *node {
	if t.IsZero() {
		return nil
	}
	return leaf(tag, t.UTC().Format("2006-01-02T15:04:05.0Z"))
}

// add appends the children that are not nil.
func (n *node) add(children ...*node) *node {
	for _, child := range children {
		if child != nil {
			n.Children = append(n.Children, child)
		}
	}
	return n
}

// with adds an attribute, unless it is empty or the node is nil.
func (n *node) with(name, value string) *node {
	if n != nil && value != "" {
		n.Attrs = append(n.Attrs, [2]string{name, value})
	}
	return n
}

func flag(set bool) string {
	if set {
		return "1"
	}
	return "0"
}

// render returns the XML of a frame that holds a greeting or a response.
func render(body *node) ([]byte, error) {
	text := bytes.NewBufferString(xml.Header)
	encoder := xml.NewEncoder(text)
	for _, token := range element("epp", body).with("xmlns", eppSpace).appendTokens(nil, "") {
		if err := encoder.EncodeToken(token); err != nil {
			return nil, err
		}
	}
	err := encoder.Close()
	return text.Bytes(), err
}

func (n *node) appendTokens(tokens []xml.Token, prefix string) []xml.Token {
	start := xml.StartElement{Name: xml.Name{Local: n.Tag}}
	if own, local, found := strings.Cut(n.Tag, ":"); found {
		if prefix, start.Name.Local = own, local; prefix != "" {
			start.Attr = append(start.Attr, xml.Attr{Name: xml.Name{Local: "xmlns:" + prefix}, Value: spaces[prefix]})
		}
	}
	if prefix != "" {
		start.Name.Local = prefix + ":" + start.Name.Local
	}
	for _, a := range n.Attrs {
		start.Attr = append(start.Attr, xml.Attr{Name: xml.Name{Local: a[0]}, Value: a[1]})
	}
	tokens = append(tokens, start, xml.CharData(n.Text))
	for _, child := range n.Children {
		tokens = child.appendTokens(tokens, prefix)
	}
	return append(tokens, start.End())
}
