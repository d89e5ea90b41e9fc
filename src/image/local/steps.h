// What a TreeSender tells a TreeReceiver to do. Paths are below the root. The steps of a pass go in
// batches, and an empty batch ends it.
#pragma once

#include <variant>

#include "image/files/contents.h"
#include "image/local/identity.h"
#include "image/local/status.h"

namespace ferry::image::local::step {

// Keeps the file under a number until the end of the pass, since it has got a new name.
struct Park {
  std::string path;
  std::uint64_t number = 0;
};

struct Remove {  // with all below it
  std::string path;
};

struct Unlock {  // a directory whose entries will change, until its Finish
  std::string path;
};

struct Make {
  std::string path;
  std::uint32_t type = 0;
  std::string target;  // of a symbolic link
};

struct Link {
  std::string path;
  std::variant<std::string, std::uint64_t> to;  // a path, or the number of a Park
};

// Clear, Write and Reserve change this regular file, until the next Finish.
struct Open {
  std::string path;
  bool is_new = false;
  std::uint64_t size = 0;
  std::uint32_t flags = 0;
};

struct Clear {
  Extent extent;
};

struct Write {
  off_t offset = 0;
  Bytes bytes;
};

struct Reserve {
  Extent extent;
};

struct Order {
  std::string path;
  std::vector<std::string> names;
};

// The last step for each name whose file is new or has changed.
struct Finish {
  std::string path;
  Status status;
  Metadata metadata;
  std::uint64_t contents_digest = 0;
  // Whether metadata that the copy cannot have refuses the move, gets a warning, or is no news.
  enum class Loss : std::uint8_t { refuses, warns, is_expected } loss = Loss::refuses;
  Identity original;  // on the first node
};

using Step =
    std::variant<Park, Remove, Unlock, Make, Link, Open, Clear, Write, Reserve, Order, Finish>;
using Batch = std::vector<Step>;

}  // namespace ferry::image::local::step
