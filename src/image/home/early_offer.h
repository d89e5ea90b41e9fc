// What a holder and a first node say to each other about early copies; see early_copies.h.
//
//     holder                                first node
//        |---- the record, and an offer -------->|
//        |<--- the new names that it has --------|
//        |---- those that the group has lost --->|
//        |<--- the index of a file, or none -----|   until none
//        |==== its blocks with their offsets, ==>|
//        |     and whether it has stayed as      |
//        |     it was offered                    |
#pragma once

#include <unistd.h>

#include "image/files/contents.h"
#include "image/local/identity.h"
#include "image/local/status.h"
#include "image/wire.h"

namespace ferry::image::home {

// A file that the group has changed, or a directory above one.
struct OfferedFile {
  std::string path;
  local::FileState state;  // without a digest of the contents
  Metadata metadata;
  std::optional<local::FileState> left;  // what left the first node under this name
  bool has_kept_inode = false;           // since that, or since the last early copy
  // If the group has renamed a file that left: its name and state at that time.
  std::string old_path;
  local::FileState old_state;
  std::vector<Extent> reserved;  // within its size
};

// Messages go one by one, since a list may be longer than a block.
template <class Message>
Result<> send_each(Stream& stream, const std::vector<Message>& messages) {
  for (const Message& message : messages) FERRY_TRY(send_message(stream, std::optional(message)));
  return send_message(stream, std::optional<Message>());
}

template <class Message>
Result<std::vector<Message>> receive_each(Stream& stream) {
  std::vector<Message> messages;
  while (auto message = FERRY_TRY(receive_message<std::optional<Message>>(stream)))
    messages.push_back(std::move(*message));
  return messages;
}

inline bool has_holes(int file, const local::FileState& state) {
  return state.size > 0 && std::cmp_less(lseek(file, 0, SEEK_HOLE), state.size);
}

// By the inode, size and time of modification, which a rename leaves alone.
inline bool looks_like(const local::FileState& here, const local::FileState& known) {
  return identity_of(here) == identity_of(known) &&
         (S_ISDIR(here.mode) || (here.size == known.size && here.modified == known.modified));
}

}  // namespace ferry::image::home
