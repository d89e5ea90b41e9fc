#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/check.h"
#include "base/refusal.h"
#include "base/text.h"

namespace ferry::net {
namespace {

// The identity that goes with the key is the Callee, a line for each field. It is no secret.
constexpr std::string_view identity_prefix = "ferry-job-";
constexpr std::string_view ticket_prefix = "ferry-ask-";
static_assert(ticket_prefix.size() == identity_prefix.size());

// Some builds of OpenSSL prefer P-384, which costs 27 times as much. See journal/key-exchange.md.
constexpr const char* key_exchanges = "X25519:P-256";

// An identity has 256 bytes at most, and a host's name alone may have nearly as many.
std::string short_form(const Address& address) {
  return fmt::format("{:.128}:{}", address.host, address.port);
}

// An older ferry sends only the job. It must get far enough to be told that its version differs.
Callee parse_callee(std::string_view text) {
  std::vector<std::string_view> lines = split(text, "\n");
  lines.resize(3);
  return {parse_number<JobId>(lines[0]).value_or(0), std::string(lines[1]), std::string(lines[2])};
}

unsigned copy_key(const Key& key, unsigned char* out, unsigned capacity) {
  FERRY_CHECK(key.bytes().size() <= capacity);
  std::memcpy(out, key.bytes().data(), key.bytes().size());
  return key.bytes().size();
}

unsigned offer_key(SSL* session, const char* /*hint*/, char* identity, unsigned identity_capacity,
                   unsigned char* key, unsigned key_capacity) {
  const auto& [job_key, callee] = *static_cast<const TlsSocket::Claim*>(SSL_get_app_data(session));
  const std::string_view prefix = callee.by_ticket ? ticket_prefix : identity_prefix;
  const std::string text =
      fmt::format("{}{}\n{}\n{}", prefix, callee.job, callee.address, callee.endpoint);
  identity[text.copy(identity, identity_capacity - 1)] = '\0';
  return copy_key(job_key, key, key_capacity);
}

unsigned find_key(SSL* session, const char* identity, unsigned char* key, unsigned key_capacity) {
  auto& tls_acceptor = *static_cast<TlsSocket::TlsAcceptor*>(SSL_get_app_data(session));
  const std::string_view text = identity != nullptr ? identity : "";
  const bool by_ticket = text.starts_with(ticket_prefix);
  if (!by_ticket && !text.starts_with(identity_prefix)) return 0;
  tls_acceptor.callee = parse_callee(text.substr(identity_prefix.size()));
  tls_acceptor.callee.by_ticket = by_ticket;
  const Key job_key = tls_acceptor.key.for_job(tls_acceptor.callee.job);
  return copy_key(by_ticket ? job_key.ticket() : job_key, key, key_capacity);
}

SSL_CTX* make_context() {
  OPENSSL_init_ssl(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  FERRY_CHECK(context != nullptr);
  const bool configured = SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                          SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                          SSL_CTX_set1_groups_list(context, key_exchanges) == 1 &&
                          SSL_CTX_set_num_tickets(context, 0) == 1;
  FERRY_CHECK(configured);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);  // messages carry their lengths
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_psk_client_callback(context, offer_key);
  SSL_CTX_set_psk_server_callback(context, find_key);
  return context;
}

tl::unexpected<Error> wrong_key() {
  return tl::unexpected(Error{.message = "the two ends do not have the same key",
                              .error_number = EACCES,
                              .kind = ErrorKind::wrong_key});
}

}  // namespace

Callee Callee::of(JobId job, const Address& address, int socket) {
  return {job, short_form(address), remote_endpoint(socket)};
}

bool Callee::is_listed_at(const Address& listed) const {
  return address == short_form(listed);
}

void TlsSocket::Free::operator()(ssl_st* session) const {
  SSL_free(session);
}

TlsSocket::TlsSocket(Fd socket, bool as_server, void* secrets) : socket_(std::move(socket)) {
  static SSL_CTX* const context = make_context();
  session_.reset(SSL_new(context));
  const bool made = session_ && SSL_set_fd(session_.get(), fd()) == 1;
  FERRY_CHECK(made);
  SSL_set_app_data(session_.get(), secrets);
  as_server ? SSL_set_accept_state(session_.get()) : SSL_set_connect_state(session_.get());
}

TlsSocket TlsSocket::client(Fd socket, Claim* claim) {
  return {std::move(socket), false, claim};
}

TlsSocket TlsSocket::server(Fd socket, TlsAcceptor* tls_acceptor) {
  return {std::move(socket), true, tls_acceptor};
}

Result<TlsSocket::Wait> TlsSocket::shake_hands() {
  const int outcome = SSL_do_handshake(session_.get());
  if (outcome != 1) return explain(outcome);
  // A server may answer with a certificate in place of the key, and that proves nothing.
  if (SSL_session_reused(session_.get()) != 1) return wrong_key();
  return Wait::none;
}

Result<std::size_t> TlsSocket::read(MutableByteView bytes) {
  std::size_t count = 0;
  if (SSL_read_ex(session_.get(), bytes.data(), bytes.size(), &count) != 1) FERRY_TRY(explain(0));
  return count;
}

Result<std::size_t> TlsSocket::write(ByteView bytes) {
  std::size_t count = 0;
  if (SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &count) != 1) FERRY_TRY(explain(0));
  return count;
}

RecordCipher::Secret TlsSocket::export_key(Sender sender) const {
  const bool is_server = (SSL_is_server(session_.get()) == 1) == (sender == Sender::this_end);
  const std::string_view label =
      is_server ? "EXPORTER-ferry-server-records" : "EXPORTER-ferry-client-records";
  RecordCipher::Secret key{};
  const int outcome =
      SSL_export_keying_material(session_.get(), reinterpret_cast<unsigned char*>(key.data()),
                                 key.size(), label.data(), label.size(), nullptr, 0, 0);
  FERRY_CHECK(outcome == 1);
  return key;
}

Result<TlsSocket::Wait> TlsSocket::explain(int outcome) {
  const int error_number = errno;
  const int kind = SSL_get_error(session_.get(), outcome);
  const unsigned long detail = ERR_get_error();
  ERR_clear_error();
  if (kind == SSL_ERROR_WANT_READ) return Wait::readable;
  if (kind == SSL_ERROR_WANT_WRITE) return Wait::writable;
  if (kind == SSL_ERROR_ZERO_RETURN) return fail("the other end closed the connection");
  errno = error_number;
  if (kind != SSL_ERROR_SSL) return fail_errno("the connection broke");
  const int reason = ERR_GET_REASON(detail);
  if (reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER || reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR) {
    return wrong_key();
  }
  const char* text = ERR_reason_error_string(detail);
  return fail("the connection is damaged or not ferry's ({})", text != nullptr ? text : "TLS");
}

}  // namespace ferry::net
