package endtoend_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/backup/objects/s3test"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

func TestABackupInS3ResumesAndRestoresExactly(t *testing.T) {
	access := s3test.Start(t)
	t.Setenv("AWS_ENDPOINT_URL_S3", access.Endpoint)
	t.Setenv("AWS_ACCESS_KEY_ID", access.KeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", access.SecretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Description)
	r := startRuns(s, 0)
	f := s.follow("s3://" + s3test.Bucket + "/site")
	must(t, f.stop())
	stop := background(t, localtest.Binary(t), append(f.command(s), "--retention", "4s")...)
	s.awaitBackedUp()
	s.awaitMember(1, func(m api.Member) bool { return m.Verdicts > 0 })
	r.stop()
	must(t, stop())

	run(t, "verify", f.dest, "--identity", f.identity)
	restored := f.restore(t)
	restored.requireExact(r.progress(), r.progress())
	restored.replay()

	f.dest = "s3://no-such-bucket"
	failsWith(t, "bucket does not exist", f.command(s)...)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	failsWith(t, "signature", f.command(s)...)
}
