#include "net/unix_socket_owner.h"

#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>

#include "base/text.h"

namespace ferry::net {

Fd bind_abstract_name(std::string_view name) {
  auto pair = make_socket_pair(SOCK_STREAM);
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t size = offsetof(sockaddr_un, sun_path) + 1 +
                           name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  if (!pair || bind(pair->first.get(), reinterpret_cast<const sockaddr*>(&address), size) != 0)
    return {};
  return std::move(pair->first);
}

std::vector<AbstractSocket> list_abstract_sockets(std::string_view prefix) {
  constexpr std::size_t inode_column = 6;
  const std::string table = read_file("/proc/net/unix").value_or("");
  std::vector<AbstractSocket> sockets;
  for (const std::string_view line : split(table, "\n")) {
    const std::vector<std::string_view> words = split(line, " ");
    if (words.size() != inode_column + 2 || !words.back().starts_with('@') ||
        !words.back().substr(1).starts_with(prefix))
      continue;
    sockets.push_back({parse_number<std::uint32_t>(words[inode_column]).value_or(0),
                       std::string(words.back().substr(1))});
  }
  return sockets;
}

std::optional<uid_t> find_unix_socket_owner(std::uint32_t inode, std::string_view abstract_name) {
  const struct {
    nlmsghdr header;
    unix_diag_req body;
  } question{{sizeof question, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST},
             {AF_UNIX, 0, 0, ~0U, inode, UDIAG_SHOW_UID | UDIAG_SHOW_NAME, {~0U, ~0U}}};
  struct Answer {
    nlmsghdr header;
    unix_diag_msg body;
    std::array<rtattr, 64> fields;
  } answer{};
  const Fd kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG));
  send(kernel.get(), &question, sizeof question, 0);
  long left = recv(kernel.get(), &answer, sizeof answer, 0) - long{offsetof(Answer, fields)};
  if (answer.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return std::nullopt;
  std::optional<uid_t> owner;
  std::string_view name;
  for (rtattr* field = answer.fields.data(); RTA_OK(field, left); field = RTA_NEXT(field, left)) {
    if (field->rta_type == UNIX_DIAG_UID) owner = *static_cast<uid_t*>(RTA_DATA(field));
    if (field->rta_type == UNIX_DIAG_NAME)
      name = {static_cast<char*>(RTA_DATA(field)), RTA_PAYLOAD(field)};
  }
  return name.starts_with('\0') && name.substr(1) == abstract_name ? owner : std::nullopt;
}

}  // namespace ferry::net
