package config

// Bucket is an existing S3 bucket. The zero value is none.
type Bucket struct {
	// Endpoint is the origin of the S3 service.
	Endpoint string `yaml:"endpoint"`
	// Region is optional. Without it, the service is asked.
	Region string `yaml:"region,omitempty"`
	Name   string `yaml:"name"`
}

func (b Bucket) validateFields(prefix string) error {
	switch {
	case b == Bucket{}:
	case !originPattern.MatchString(b.Endpoint):
		return newFieldError(prefix+"endpoint", b.Endpoint, "expected an origin such as https://s3.example.org")
	case b.Name == "":
		return newFieldError(prefix+"name", "", "the field is required")
	}
	return nil
}
