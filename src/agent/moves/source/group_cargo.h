// Something that several ranks share, and that travels once for them all. To add a kind, derive
// from this class, and list it in CargoHold's constructor.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "image/transfer.h"
#include "protocol/ids.h"

namespace ferry::agent {

class GroupCargo {
 public:
  enum class Moment : std::uint8_t {
    trial,   // in a dry run, which has no other pass
    ahead,   // while the ranks run, before any pre-copy
    frozen,  // once every rank of the transfer is captured, and before any of them is sent
  };
  // It runs on the thread and the streams of one owner, whose Restorer is waiting for the next
  // image::Stage. An error keeps all the owners at the source.
  using Pass = std::function<Result<>(image::Streams streams)>;

  virtual ~GroupCargo() = default;

  virtual std::string_view name() const = 0;  // for the log, in the plural
  // Of the ranks that still go. Asked before each pass; from then on they go or stay together.
  virtual std::vector<Rank> owners() const = 0;
  virtual Pass pass(Moment moment) = 0;  // only if it has owners; may be empty
};

}  // namespace ferry::agent
