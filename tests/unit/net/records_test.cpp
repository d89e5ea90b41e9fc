#include "net/records.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <openssl/evp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <future>
#include <thread>

#include "base/fd.h"
#include "base/random.h"

namespace ferry::net {
namespace {

using testing::HasSubstr;

const RecordCipher::Secret key{std::byte{7}};

Bytes random_bytes(std::size_t count) {
  Bytes bytes(count);
  fill_random(bytes);
  return bytes;
}

// What the network sees of one write for each of `parts`.
Bytes on_the_wire(const std::vector<Bytes>& parts) {
  auto [near, far] = make_socket_pair(SOCK_STREAM).value();
  RecordWriter writer(near.get(), key);
  for (const Bytes& part : parts) EXPECT_TRUE(writer.append(part) && writer.flush());
  near.reset();
  const std::string text = read_to_end(far.get()).value();
  return {as_bytes(text).begin(), as_bytes(text).end()};
}

std::string error_of_reading(ByteView wire, std::size_t count,
                             const RecordCipher::Secret& with = key) {
  auto [near, far] = make_socket_pair(SOCK_STREAM).value();
  EXPECT_TRUE(write_all(near.get(), wire));
  near.reset();
  Bytes bytes(count);
  const Result<> outcome = RecordReader(far.get(), with).read(bytes);
  return outcome ? "" : outcome.error().message;
}

TEST(Records, AreWhatOpenSslMakesWithTheirNumberAsTheNonce) {
  RecordCipher cipher(key);
  const auto chars = [](const auto& bytes) {
    return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  };
  for (std::array<unsigned char, 12> nonce{}; const int size : {1, 4096, 4096, 262'143}) {
    const Bytes plain = random_bytes(size);
    Bytes record(size + RecordCipher::tag_bytes);
    cipher.encrypt(plain, record);
    Bytes expected(record.size());
    EVP_CIPHER_CTX* const other = EVP_CIPHER_CTX_new();
    int count = 0;
    EVP_EncryptInit_ex(other, EVP_aes_128_ocb(), nullptr, chars(key), nonce.data());
    EVP_EncryptUpdate(other, chars(expected), &count, chars(plain), size);
    EVP_EncryptFinal_ex(other, chars(expected) + count, &count);
    EVP_CIPHER_CTX_ctrl(other, EVP_CTRL_AEAD_GET_TAG, RecordCipher::tag_bytes, &expected[size]);
    EVP_CIPHER_CTX_free(other);
    EXPECT_TRUE(record == expected) << size;
    ++nonce[0];
  }
}

TEST(Records, WritesAndReadsNeedNotHaveTheSameSizes) {
  const auto [near, far] = make_socket_pair(SOCK_STREAM | SOCK_NONBLOCK).value();
  const Bytes sent = random_bytes(12 * mebibyte);
  const auto next_size = [](std::size_t left) {
    return std::min(left, random_number() % (2 << random_number() % 20));
  };
  const std::jthread sender([&, socket = near.get()] {
    RecordWriter writer(socket, key);
    for (ByteView rest = sent; !rest.empty();) {
      const std::size_t size = next_size(rest.size());
      EXPECT_TRUE(writer.append(std::exchange(rest, rest.subspan(size)).first(size)));
      EXPECT_TRUE((size % 2 == 0 && !rest.empty()) || writer.flush());
    }
  });
  RecordReader reader(far.get(), key);
  Bytes received(sent.size());
  for (MutableByteView rest = received; !rest.empty();) {
    const std::size_t size = next_size(rest.size());
    ASSERT_TRUE(reader.read(std::exchange(rest, rest.subspan(size)).first(size)));
  }
  EXPECT_TRUE(received == sent);
}

TEST(Records, EqualWritesShowNeitherTheirBytesNorThatTheyAreEqual) {
  const Bytes wire = on_the_wire({Bytes(64), Bytes(64)});
  const ByteView second = ByteView(wire).subspan(wire.size() / 2);
  EXPECT_TRUE(std::ranges::search(wire, Bytes(8)).empty());
  EXPECT_EQ(std::ranges::search(wire, second.subspan(16, 16)).data(), &second[16]);
}

TEST(Records, EveryFlippedBitIsNoticed) {
  const Bytes wire = on_the_wire({random_bytes(21), random_bytes(32)});
  EXPECT_EQ(error_of_reading(wire, 53), "");
  for (std::size_t bit = 0; bit < 8 * wire.size(); ++bit) {
    Bytes damaged = wire;
    damaged[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_THAT(error_of_reading(damaged, 53), HasSubstr("damaged")) << bit;
  }
}

TEST(Records, SwappedRecordsAndAnotherKeyAreNoticed) {
  Bytes wire = on_the_wire({random_bytes(32), random_bytes(32)});
  EXPECT_THAT(error_of_reading(wire, 32, {}), HasSubstr("damaged"));
  std::ranges::rotate(wire, wire.begin() + std::ssize(wire) / 2);
  EXPECT_THAT(error_of_reading(wire, 32), HasSubstr("damaged"));
}

void let_setsockopt_fail_in_this_thread() {
  std::array<sock_filter, 4> code{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                   BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsockopt, 0, 1),
                                   BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOMEM),
                                   BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{code.size(), code.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
}

TEST(Records, AReaderThatCannotSayWhenToWakeDoesNotWait) {
  const auto [near, far] = make_socket_pair(SOCK_STREAM | SOCK_NONBLOCK).value();
  auto outcome = std::async(std::launch::async, [socket = far.get()] {
    let_setsockopt_fail_in_this_thread();
    Bytes bytes(1);
    return RecordReader(socket, key).read(bytes);
  });
  EXPECT_EQ(outcome.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  shutdown(near.get(), SHUT_RDWR);
  EXPECT_FALSE(outcome.get());
}

}  // namespace
}  // namespace ferry::net
