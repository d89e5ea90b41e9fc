#include "net/key_delivery.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include "base/check.h"
#include "base/text.h"
#include "net/record_cipher.h"

namespace ferry::net {
namespace {

using KeyPair = std::shared_ptr<EVP_PKEY>;
using Context = std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)>;
using Point = std::array<unsigned char, 32>;
using Record = std::array<std::byte, sizeof(Signature) + RecordCipher::tag_bytes>;

constexpr std::size_t point_digits = 2 * sizeof(Point);

template <class Array>
std::string to_hex(const Array& bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

template <class Array>
Result<Array> from_hex(std::string_view text) {
  Array bytes{};
  if (text.size() != 2 * bytes.size())
    return fail("expected {} hex digits, found {}", 2 * bytes.size(), text.size());
  for (auto& byte : bytes) {
    const auto value = parse_number<std::uint8_t>(text.substr(0, 2), 16);
    if (!value) return fail("expected only hex digits");
    byte = typename Array::value_type{*value};
    text.remove_prefix(2);
  }
  return bytes;
}

KeyPair make_pair() {
  KeyPair pair(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"), EVP_PKEY_free);
  FERRY_CHECK(pair != nullptr);
  return pair;
}

std::string public_key_of(const KeyPair& pair) {
  Point point{};
  std::size_t size = point.size();
  const int outcome = EVP_PKEY_get_raw_public_key(pair.get(), point.data(), &size);
  FERRY_CHECK(outcome == 1);
  return to_hex(point);
}

// OpenSSL refuses a public key that would make the secret zero.
Result<Point> agree(const KeyPair& own, std::string_view public_key) {
  const Point point = FERRY_TRY(from_hex<Point>(public_key));
  const KeyPair other(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, point.data(), point.size()),
      EVP_PKEY_free);
  const Context context(EVP_PKEY_CTX_new(own.get(), nullptr), EVP_PKEY_CTX_free);
  Point secret{};
  std::size_t size = secret.size();
  if (other && context && EVP_PKEY_derive_init(context.get()) == 1 &&
      EVP_PKEY_derive_set_peer(context.get(), other.get()) == 1 &&
      EVP_PKEY_derive(context.get(), secret.data(), &size) == 1)
    return secret;
  ERR_clear_error();
  return fail("the public key is not a valid one");
}

RecordCipher::Secret derive(const Point& secret, std::string_view sender,
                            std::string_view receiver) {
  const std::string info = fmt::format("ferry key delivery {} {}", sender, receiver);
  const Context context(EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr), EVP_PKEY_CTX_free);
  RecordCipher::Secret key{};
  std::size_t size = key.size();
  const bool derived =
      context && EVP_PKEY_derive_init(context.get()) == 1 &&
      EVP_PKEY_CTX_set_hkdf_md(context.get(), EVP_sha256()) == 1 &&
      EVP_PKEY_CTX_set1_hkdf_key(context.get(), secret.data(), sizeof secret) == 1 &&
      EVP_PKEY_CTX_add1_hkdf_info(context.get(),
                                  reinterpret_cast<const unsigned char*>(info.data()),
                                  static_cast<int>(info.size())) == 1 &&
      EVP_PKEY_derive(context.get(), reinterpret_cast<unsigned char*>(key.data()), &size) == 1;
  FERRY_CHECK(derived);
  return key;
}

}  // namespace

KeyReceiver::KeyReceiver() : pair_(make_pair()) {}

std::string KeyReceiver::public_key() const {
  return public_key_of(pair_);
}

Result<Key> KeyReceiver::decrypt(std::string_view delivery) const {
  const std::string_view sender = delivery.substr(0, point_digits);
  const Point secret = FERRY_TRY(agree(pair_, sender));
  const Record record = FERRY_TRY(from_hex<Record>(delivery.substr(point_digits)));
  RecordCipher cipher(derive(secret, sender, public_key()));
  Signature plain{};
  FERRY_TRY(cipher.decrypt(record, plain));
  return Key::from_hex(to_hex(plain));
}

Result<std::string> encrypt_key(const Key& key, std::string_view public_key) {
  const KeyPair pair = make_pair();
  const std::string sender = public_key_of(pair);
  const Point secret = FERRY_TRY(agree(pair, public_key));
  Record record{};
  RecordCipher(derive(secret, sender, public_key)).encrypt(key.bytes(), record);
  return sender + to_hex(record);
}

}  // namespace ferry::net
