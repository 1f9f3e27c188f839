package movein

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
)

func TestADryRunOfSeveralFilesChangesNothing(t *testing.T) {
	site, dir := apitest.Start(t), t.TempDir()
	loader := Loader{Client: site.Client, DryRun: NewDryRun()}
	const balance = `{"type":"balance","member":%d,"uploaded":1,"downloaded":1}`
	err := loader.LoadAll(t.Context(), []string{
		write(t, filepath.Join(dir, "members"), fmt.Sprintf(`{"type":"member","id":1,"passkey":"%032d"}`, 1)),
		write(t, filepath.Join(dir, "balances"), "\n"+fmt.Sprintf(balance, 1)),
		write(t, filepath.Join(dir, "a.torrent"), "d4:infod6:lengthi1e4:name1:a12:piece lengthi16384e6:pieces20:"+strings.Repeat("p", 20)+"ee"),
	})
	if dry := loader.DryRun; err != nil || [4]int{dry.Members.Added, dry.Lines.Balances, dry.Files, dry.AddedByFiles} != [4]int{1, 1, 1, 1} {
		t.Errorf("got %+v, %v", dry, err)
	}
	if err := loader.Load(t.Context(), write(t, filepath.Join(dir, "more"), fmt.Sprintf(balance, 2))); err == nil || !strings.Contains(err.Error(), "line 1") {
		t.Errorf("a stranger's balance got %v", err)
	}
	if log := apitest.Call(t, site, api.AuditLog, api.LogListing{}); log.Length != 0 {
		t.Errorf("the log has %+v", log.Entries)
	}
}
