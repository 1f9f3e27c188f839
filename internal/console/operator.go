package console

import (
	"bytes"
	"compress/gzip"
	"crypto/hmac"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	importPath = "/console/import"
	// importBytesMax is under the 32 MiB past which net/http would put the passkeys in a temporary file.
	importBytesMax = 24 << 20
	// signInBytesMax is all that a stranger can make the console hold. It has room for the longest token, escaped.
	signInBytesMax = 16 << 10
)

// withForm reads a signed-in visitor's form within its share of the node's memory, and calls handle if the form is that session's.
func (v *visit) withForm(handle func() error) error {
	if v.r.Method != http.MethodPost {
		v.r.Body = http.NoBody
		return handle()
	}
	bytesMax := int64(formBytesMax)
	if v.Path == importPath {
		bytesMax = importBytesMax
	}
	return v.service.WithBody(v.w, v.r, v.Who, bytesMax, func(body []byte) error {
		v.r.Body = io.NopCloser(bytes.NewReader(body))
		if !hmac.Equal([]byte(v.r.PostFormValue("csrf")), []byte(v.CSRF)) {
			return fsm.Refuse(fsm.Forbidden, "This form is from another session. Reload the page and try again.")
		}
		return handle()
	})
}

// admitUpload comes before the form of an import is read.
func (v *visit) admitUpload() error {
	if !v.Who.Can(api.ScopeManage) {
		return fsm.Refuse(fsm.Forbidden, "Only an admin may try an import.")
	}
	if v.r.ContentLength > importBytesMax {
		return fsm.Refuse(fsm.Invalid, "This page takes %d MiB. Use lanternhold import --dry-run for a larger file.", importBytesMax>>20)
	}
	return nil
}

func (v *visit) previewImport() error {
	// A compressed file's size says nothing of the memory that it takes, so files take turns.
	v.previewing.Lock()
	defer v.previewing.Unlock()
	file, header, err := v.r.FormFile("lines")
	if err != nil {
		return fsm.Refuse(fsm.Invalid, "Choose a file.")
	}
	defer file.Close()
	lines, err := unpack(file, header.Filename)
	if err != nil {
		return fsm.Refuse(fsm.Invalid, "The file cannot be read: %v.", err)
	}
	preview, err := run(v, api.PreviewImport, &api.Lines{Body: lines})
	if err != nil {
		var status int
		status, v.Alert = v.service.Explain(err)
		return v.render(status, "import", nil)
	}
	return v.show("import", preview)
}

// unpack reads a file of lines, which is compressed if its name says so.
func unpack(file io.Reader, name string) (lines []byte, err error) {
	if strings.HasSuffix(strings.ToLower(name), ".gz") {
		if file, err = gzip.NewReader(file); err != nil {
			return nil, err
		}
	}
	if lines, err = io.ReadAll(io.LimitReader(file, importBytesMax+1)); len(lines) > importBytesMax {
		return nil, fmt.Errorf("it holds more than the %d MiB that this page takes", importBytesMax>>20)
	}
	return lines, err
}

// RotationEndsAtMs is zero unless a rotation has yet to be ended.
func (v *visit) RotationEndsAtMs() int64 { return v.service.RotationEndsAtMs() }

func (v *visit) rotate() error {
	switch v.field("action") {
	case "end":
		_, err := run(v, api.EndRotation, &api.RotationEnd{})
		return v.finish("The rotation has ended, and no node accepts the old token.", err)
	case "abandon":
		_, err := run(v, api.EndRotation, &api.RotationEnd{Abandon: true})
		return v.finish("The rotation is abandoned. The old token stays, and no node accepts the new one.", err)
	}
	return v.finishWithSecret(run(v, api.RotateOperatorToken, &api.Rotation{Overlap: v.field("overlap")}))
}

func (v *visit) rotation() error {
	if issued := new(api.Issued); v.takeSecret(issued) {
		return v.show("rotation", issued)
	}
	return v.show("rotation", nil)
}
