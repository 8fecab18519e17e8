package storage

func init() { blobRewriteAge = 0 }
