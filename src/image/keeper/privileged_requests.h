// Where a node allows no user namespaces, an administrator may install ferry-privileged-keeper.
// That makes a rank's namespaces, executes the keeper in them with no privilege, and leaves one
// process there, the broker, for the few steps that need one. See docs/reference/security.md.
//
// Each user's ferry talks to the one installed program, so nothing in this file may change.
#pragma once

#include <cstdint>
#include <string_view>

namespace ferry::image::keeper {

// Its arguments: the rank's number; two words for the keeper; and, only for a confined rank, the
// host name and the offsets of the two clocks in nanoseconds.
constexpr const char* privileged_keeper_path = "/usr/local/sbin/ferry-privileged-keeper";
constexpr int keeper_program_fd = 4;

// If it fails, it sends the host a packet of text that begins so.
constexpr std::string_view privileged_complaint = "ferry-privileged-keeper: ";

constexpr std::int32_t broker_pid = 3;
// A socket in `guest_mount`, with a connection for each request.
constexpr const char* broker_path = "/var/local/ferry-guest/broker";

// All but the first are only for a confined rank.
enum class BrokerCall : std::uint32_t {
  set_last_pid,    // to the number; the result is the earlier one
  copy,            // the mounts at and below the path, into the slot of that number
  copy_read_only,  // likewise, and make the uppermost read-only
  copy_writable,   // likewise, and undo that if the broker has done it
  attach,          // the copy in that slot, at the path
  attach_on_link,  // likewise, and follow no link at the path's end
  make_read_only,  // the mount at the path
};

// The path follows it in one packet. The reply is a std::int32_t: a result or a negated errno.
struct BrokerRequest {
  BrokerCall call = BrokerCall::set_last_pid;
  std::int32_t number = 0;
};

}  // namespace ferry::image::keeper
