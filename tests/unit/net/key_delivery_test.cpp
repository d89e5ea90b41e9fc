#include "net/key_delivery.h"

#include <gmock/gmock.h>

namespace ferry::net {
namespace {

TEST(KeyDelivery, OpensOnlyForItsReceiver) {
  const Key key = Key::random();
  const KeyReceiver receiver;
  const std::string delivery = encrypt_key(key, receiver.public_key()).value();
  EXPECT_EQ(receiver.decrypt(delivery).value().to_hex(), key.to_hex());
  EXPECT_FALSE(KeyReceiver().decrypt(delivery));
  EXPECT_NE(encrypt_key(key, receiver.public_key()).value(), delivery);
}

TEST(KeyDelivery, RefusesEveryChangeAndEveryCut) {
  const KeyReceiver receiver;
  const std::string delivery = encrypt_key(Key::random(), receiver.public_key()).value();
  for (std::size_t at = 0; at < delivery.size(); ++at) {
    std::string changed = delivery;
    changed[at] = changed[at] == '0' ? '1' : '0';
    EXPECT_FALSE(receiver.decrypt(changed)) << at;
    EXPECT_FALSE(receiver.decrypt(delivery.substr(0, at))) << at;
  }
}

TEST(KeyDelivery, RefusesAPublicKeyThatHidesNothing) {
  for (const std::string& text : {std::string(64, '0'), std::string(64, 'g'), std::string("5a")})
    EXPECT_FALSE(encrypt_key(Key::random(), text)) << text;
}

}  // namespace
}  // namespace ferry::net
