//go:build libssl

#include "libssl.h"

#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <stdlib.h>
#include <string.h>

// As in crypto/tls, every suite has forward secrecy.
static const char tls12_suites[] = "ECDHE+AESGCM:ECDHE+CHACHA20:ECDHE+AES+SHA1:!aNULL:!PSK";

enum { TICKET_ERROR = -1, TICKET_UNKNOWN = 0, TICKET_OK = 1, TICKET_OK_RENEW = 2 };

static int choose_ticket_key(SSL *ssl, uint8_t *name, uint8_t *iv, EVP_CIPHER_CTX *cipher, HMAC_CTX *mac, int sealing) {
	const server *s = SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl));
	int modern = SSL_version(ssl) >= TLS1_3_VERSION;
	const ticket_key *key = modern ? s->shared : &s->local;
	const ticket_key *end = key + (modern ? SHARED_KEYS : 1);
	if (sealing) {
		memcpy(name, key->name, sizeof key->name);
		if (RAND_bytes(iv, EVP_CIPHER_iv_length(EVP_aes_256_cbc())) != 1) {
			return TICKET_ERROR;
		}
	}
	while (memcmp(name, key->name, sizeof key->name) != 0) {
		if (++key == end) {
			return TICKET_UNKNOWN;
		}
	}
	if (!EVP_CipherInit_ex(cipher, EVP_aes_256_cbc(), NULL, key->cipher, iv, sealing) ||
	    !HMAC_Init_ex(mac, key->mac, sizeof key->mac, EVP_sha256(), NULL)) {
		return TICKET_ERROR;
	}
	// A TLS 1.3 client uses each ticket once.
	return modern && !sealing ? TICKET_OK_RENEW : TICKET_OK;
}

static int set_sessions(server *s) {
	const long life_seconds = 7 * 24 * 3600; // as in crypto/tls; the keys end sooner
	SSL_CTX_set_session_cache_mode(s->context, SSL_SESS_CACHE_OFF);
	SSL_CTX_set_timeout(s->context, life_seconds);
	SSL_CTX_set_num_tickets(s->context, 1);
	return SSL_CTX_set_app_data(s->context, s) && SSL_CTX_set_tlsext_ticket_key_cb(s->context, choose_ticket_key);
}

static int set_protocol(SSL_CTX *context, const char *groups) {
	SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
	SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
	return SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) && SSL_CTX_set_cipher_list(context, tls12_suites) &&
	       SSL_CTX_set1_groups_list(context, groups);
}

static int set_chain(SSL_CTX *context, const uint8_t *chain, long chain_bytes) {
	int ok = 1;
	for (const uint8_t *next = chain, *end = chain + chain_bytes; ok && next < end;) {
		int leaf = next == chain;
		X509 *certificate = d2i_X509(NULL, &next, end - next);
		ok = certificate && (leaf ? SSL_CTX_use_certificate(context, certificate) : SSL_CTX_add1_chain_cert(context, certificate));
		X509_free(certificate);
	}
	return ok;
}

static int set_key(SSL_CTX *context, const uint8_t *encoded, long bytes) {
	EVP_PKEY *key = d2i_AutoPrivateKey(NULL, &encoded, bytes);
	int ok = key && SSL_CTX_use_PrivateKey(context, key);
	EVP_PKEY_free(key);
	return ok;
}

int server_start(server *s, const uint8_t *chain, long chain_bytes, const uint8_t *key, long key_bytes, const char *groups) {
	s->context = SSL_CTX_new(TLS_server_method());
	int configured = s->context && set_protocol(s->context, groups) && set_sessions(s);
	int ok = configured && set_chain(s->context, chain, chain_bytes) && set_key(s->context, key, key_bytes);
	ERR_error_string_n(ERR_peek_error(), s->reason, sizeof s->reason);
	ERR_clear_error();
	return ok;
}

void server_free(server *s) {
	SSL_CTX_free(s->context);
	OPENSSL_cleanse(s, sizeof *s);
	free(s);
}

SSL *connection_new(server *s) {
	SSL *ssl = SSL_new(s->context);
	BIO *input = BIO_new(BIO_s_mem()), *output = BIO_new(BIO_s_mem());
	if (!ssl || !input || !output) {
		SSL_free(ssl);
		BIO_free(input);
		BIO_free(output);
		ERR_clear_error();
		return NULL;
	}
	SSL_set_bio(ssl, input, output);
	SSL_set_accept_state(ssl);
	return ssl;
}

// attempt returns a positive number if the operation succeeds.
static int attempt(SSL *ssl, step_kind kind, void *data, int data_bytes) {
	switch (kind) {
	case STEP_HANDSHAKE:
		return SSL_do_handshake(ssl);
	case STEP_READ:
		return SSL_read(ssl, data, data_bytes);
	case STEP_WRITE:
		return SSL_write(ssl, data, data_bytes);
	default:
		return SSL_shutdown(ssl) < 0 ? -1 : 1; // 0 means only that the client has not closed yet
	}
}

step_result connection_step(SSL *ssl, step_kind kind, const uint8_t *input, int input_bytes, uint8_t *data, int data_bytes) {
	step_result result = {.status = SSL_ERROR_SSL};
	(void)BIO_reset(SSL_get_wbio(ssl));
	if (input_bytes == 0 || BIO_write(SSL_get_rbio(ssl), input, input_bytes) == input_bytes) {
		result.bytes = attempt(ssl, kind, data, data_bytes);
		result.status = SSL_get_error(ssl, result.bytes);
	}
	result.version = SSL_version(ssl);
	result.output_bytes = BIO_get_mem_data(SSL_get_wbio(ssl), &result.output);
	if ((result.error = ERR_peek_error()) != 0) {
		ERR_clear_error();
	}
	return result;
}
