// What a holder and a first node say to each other about early copies; see early_copies.h.
//
//     holder                                first node
//        |---- the store's generation ---------->|
//        |<--- its copies, and its freed names --|
//        |---- the offer, the lost names, ------>|
//        |     and what is gone that had left    |
//        |<--- the index of a file, or none -----|   until none
//        |==== its blocks, and its Progress ====>|
//        |<--- an Answer for each offered file, -|
//        |     its freed names again,            |
//        |     and whether the round has waited  |
//        |---- that it has heard --------------->|
#pragma once

#include <unistd.h>

#include "image/files/contents.h"
#include "image/local/early_list.h"
#include "image/wire.h"

namespace ferry::image::home {

// What the ranks have done to a file since the look that has found it.
enum class Progress : std::uint8_t {
  resting,
  growing_slowly,  // as a log does; its start is as it was
  growing,
  changing,
  gone,
};

// What the group has changed, or a directory above that. Each comes after its directory.
struct OfferedFile {
  std::string path;
  local::FileState state;
  bool has_digest = false;  // of the contents
  Metadata metadata;
  std::optional<local::FileState> left;  // what left the first node under this name
  local::Lineage lineage;
  // If the group has renamed a file that left: its name and state at that time.
  std::string old_path;
  local::FileState old_state;
  std::vector<Extent> reserved;  // within its size
  std::string target;            // of a symbolic link
  std::string obstacle;          // why it gets no copy, if the holder knows that
  Progress progress = Progress::resting;
  bool has_waited = false;  // so long for it to rest that it keeps no others waiting any more
};

struct Answer {
  enum class Kind : std::uint8_t {
    postponed,  // the round has waited for another file
    taken,      // the node has this version, or has had it
    busy,       // it has not rested
    declined,
  };
  Kind kind = Kind::postponed;
  std::string reason;  // for the user; empty if the script can read nothing wrong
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

// Sends the version that the offer describes. `open` may be called for each block.
Result<> send_early_contents(Stream& stream, const OfferedFile& file,
                             const std::function<Result<Fd>()>& open);
// The draft has that version unless the file is `changing` or `gone`.
Result<Progress> receive_early_contents(Stream& stream, const OfferedFile& file, int draft);

// By its size and times alone. `place` may be no descriptor.
Progress progress_of(int place, const local::FileState& offered);

}  // namespace ferry::image::home
