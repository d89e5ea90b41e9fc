#include "base/packet.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "base/check.h"
#include "base/retry.h"

namespace ferry {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<std::byte, CMSG_SPACE(packet_descriptors_max * sizeof(int))> bytes{};
};

void attach(msghdr& header, ControlBuffer& control, std::span<const int> descriptors) {
  header.msg_control = &control;
  header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
  cmsghdr* rights = CMSG_FIRSTHDR(&header);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  rights->cmsg_len = CMSG_LEN(descriptors.size_bytes());
  std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
}

std::vector<Fd> detach(const msghdr& header) {
  const cmsghdr* rights = CMSG_FIRSTHDR(&header);
  if (rights == nullptr || rights->cmsg_type != SCM_RIGHTS) return {};
  const std::span numbers(reinterpret_cast<const int*>(CMSG_DATA(rights)),
                          (rights->cmsg_len - CMSG_LEN(0)) / sizeof(int));
  std::vector<Fd> descriptors;
  for (const int number : numbers) descriptors.emplace_back(number);
  if ((header.msg_flags & MSG_CTRUNC) != 0) descriptors.clear();
  return descriptors;
}

}  // namespace

Result<bool> send_packet(int socket, ByteView bytes, std::span<const int> descriptors) {
  FERRY_CHECK(!bytes.empty());
  if (bytes.size() > packet_bytes_max || descriptors.size() > packet_descriptors_max) {
    errno = EMSGSIZE;
    return fail_errno("cannot send a packet of {} bytes and {} descriptors, of {} and {} at most",
                      bytes.size(), descriptors.size(), packet_bytes_max, packet_descriptors_max);
  }
  iovec body{const_cast<std::byte*>(bytes.data()), bytes.size()};
  msghdr header{.msg_iov = &body, .msg_iovlen = 1};
  ControlBuffer control;
  if (!descriptors.empty()) attach(header, control, descriptors);
  if (retry_system_call([&] { return sendmsg(socket, &header, MSG_NOSIGNAL); }) >= 0) return true;
  if (errno == EAGAIN) return false;
  return fail_errno("cannot send a packet");
}

Result<std::optional<Packet>> receive_packet(int socket) {
  std::array<std::byte, packet_bytes_max> buffer;
  iovec body{buffer.data(), buffer.size()};
  ControlBuffer control;
  msghdr header{
      .msg_iov = &body, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
  const ssize_t size =
      retry_system_call([&] { return recvmsg(socket, &header, MSG_CMSG_CLOEXEC); });
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  if (size < 0) return fail_errno("cannot receive a packet");
  if (size == 0) return fail("the other end has closed");
  return Packet{Bytes(buffer.begin(), buffer.begin() + size), detach(header)};
}

}  // namespace ferry
