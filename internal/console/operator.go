package console

import (
	"io"
	"net/http"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	importPath = "/console/import"
	// importBytesMax is under the 32 MiB past which net/http would put the passkeys in a temporary file.
	importBytesMax = 24 << 20
	importTimeMax  = 2 * time.Minute
)

// limitBodies bounds every form. Only an import's is large, and that is read only for a session that may import.
func limitBodies(pages http.Handler) http.Handler {
	small, large := http.MaxBytesHandler(pages, formBytesMax), http.MaxBytesHandler(pages, importBytesMax)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == importPath {
			large.ServeHTTP(w, r)
		} else {
			small.ServeHTTP(w, r)
		}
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
	// Without support for deadlines the server's own still holds.
	_ = http.NewResponseController(v.w).SetReadDeadline(time.Now().Add(importTimeMax))
	return nil
}

func (v *visit) previewImport() error {
	file, _, err := v.r.FormFile("lines")
	if err != nil {
		return fsm.Refuse(fsm.Invalid, "Choose a file.")
	}
	defer file.Close()
	lines, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	preview, err := run(v, api.PreviewImport, &api.Lines{Body: lines})
	if err != nil {
		var status int
		status, v.Alert = v.service.Explain(err)
		return v.render(status, "import", nil)
	}
	return v.show("import", preview)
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
	issued, err := run(v, api.RotateOperatorToken, &api.Rotation{Overlap: v.field("overlap")})
	if err != nil {
		return err
	}
	return v.show("rotation", issued) // a notice would put the token in a URL
}
