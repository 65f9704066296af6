package archive

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Key opens a bucket. If Region is empty, the server is asked for it.
type Key struct{ ID, Secret, Region string }

// Bucket is a Shelf at a server that speaks S3.
type Bucket struct {
	client       *minio.Client
	name, prefix string
}

// NewBucket takes a URL whose path is the bucket's name and any prefix. It makes no request, and looks for no other key.
func NewBucket(location string, key Key) (*Bucket, error) {
	u, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(u.Host, &minio.Options{
		Creds: credentials.NewStaticV4(key.ID, key.Secret, ""), Secure: u.Scheme == "https", Region: key.Region,
		MaxRetries: 2, // its callers try again too
	})
	name, prefix, _ := strings.Cut(strings.Trim(u.Path, "/")+"/", "/")
	return &Bucket{client, name, prefix}, err
}

// Put implements Shelf. A volume is under the 5 GB of one request, and parts would be sent in unpaced bursts.
// A bucket with Object Lock insists on a checksum, and MD5 is the one that every server knows.
func (b *Bucket) Put(ctx context.Context, name string, size int64, content io.Reader, md5 []byte) error {
	_, err := minio.Core{Client: b.client}.PutObject(ctx, b.name, b.prefix+name, content, size, base64.StdEncoding.EncodeToString(md5), "", minio.PutObjectOptions{})
	return err
}

// List implements Shelf.
func (b *Bucket) List(ctx context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + folder}) {
		if object.Err != nil {
			return nil, object.Err
		}
		sizes[strings.TrimPrefix(object.Key, b.prefix+folder)] = object.Size
	}
	return sizes, ctx.Err()
}

// Read implements Shelf.
func (b *Bucket) Read(ctx context.Context, name string, into []byte, offset int64) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(into))-1); err != nil {
		return err
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
		return fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	} else if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.ReadFull(body, into)
	return err
}
