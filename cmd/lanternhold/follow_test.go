package main

import (
	"os"
	"testing"
)

func TestAFoldersPlaceIsNamedWithItsMachine(t *testing.T) {
	host, err := os.Hostname()
	if folder, bucket := placeName("/backup"), placeName("s3://bucket"); err != nil || folder != host+":/backup" || bucket != "s3://bucket" {
		t.Errorf("the places are %q and %q (%v)", folder, bucket, err)
	}
}
