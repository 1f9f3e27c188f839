package objects

import (
	"context"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// versionsAtOnce keeps one DropOldVersions as short as two requests.
const versionsAtOnce = 32

// Versioned is a Store that may keep what a Put replaces. Some cap the versions of an object, and others slow down with each.
type Versioned interface {
	// DropOldVersions deletes some dozens of them. It does nothing unless a Get has shown that versions are kept.
	DropOldVersions(ctx context.Context, name string) error
}

func (b *bucket) DropOldVersions(ctx context.Context, name string) error {
	if !b.keepsVersions.Load() {
		return nil
	}
	var deletions errgroup.Group
	left, options := versionsAtOnce, minio.ListObjectsOptions{Prefix: b.prefix + name, WithVersions: true, MaxKeys: versionsAtOnce}
	for version := range b.client.ListObjectsIter(ctx, b.name, options) {
		deletions.Go(func() error {
			if version.Err != nil || version.Key != b.prefix+name || version.IsLatest || version.VersionID == "" {
				return version.Err
			}
			return b.client.RemoveObject(ctx, b.name, version.Key, minio.RemoveObjectOptions{VersionID: version.VersionID})
		})
		if left--; left == 0 {
			break
		}
	}
	return answered(deletions.Wait())
}
