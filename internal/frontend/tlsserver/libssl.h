//go:build libssl

// The calls to libssl. They work on memory alone, so none blocks. Each leaves the thread's
// queue of errors empty, since the next may run on another thread.

#define OPENSSL_SUPPRESS_DEPRECATED // the ticket callback that all the libraries share
#include <openssl/ssl.h>

#if !defined(SSL_GROUP_X25519_MLKEM768) && OPENSSL_VERSION_NUMBER < 0x30500000L
#error "This libssl lacks the key exchange X25519MLKEM768. Use OpenSSL 3.5 or later, or AWS-LC."
#endif

typedef struct {
	uint8_t name[16], cipher[32], mac[32];
} ticket_key;

enum { SHARED_KEYS = 3, REASON_BYTES = 256 };

// A server must outlive its connections.
typedef struct {
	SSL_CTX *context;
	ticket_key shared[SHARED_KEYS]; // for TLS 1.3
	ticket_key local;               // for TLS 1.2
	char reason[REASON_BYTES];      // why server_start failed
} server;

// server_start takes the certificates in DER, one after the other, and the key in PKCS #8. It returns 0 if it fails.
int server_start(server *s, const uint8_t *chain, long chain_bytes, const uint8_t *key, long key_bytes, const char *groups);
void server_free(server *s);

// connection_new returns NULL if it fails.
SSL *connection_new(server *s);

typedef enum { STEP_HANDSHAKE, STEP_READ, STEP_WRITE, STEP_SHUTDOWN } step_kind;

typedef struct {
	int status; // an SSL_ERROR constant
	int bytes;  // of data, read or written
	int version;
	uint32_t error;
	char *output; // for the client; valid until the next step
	long output_bytes;
} step_result;

// connection_step takes what the client has sent, and tries one operation.
step_result connection_step(SSL *ssl, step_kind kind, const uint8_t *input, int input_bytes, uint8_t *data, int data_bytes);
