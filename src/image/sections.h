// The outline of the first stream. Any number of single sections go ahead. Then comes the image,
// which is one section for each part, in the order of their list. Then each part in turn has all
// the streams to itself, and a last message confirms that nothing has changed meanwhile.
#pragma once

#include <variant>

#include "image/claim.h"
#include "image/wire.h"

namespace ferry::image {

using Sections = std::vector<Section>;
using Stage = std::variant<Section, Sections>;

// For the receive_ahead() of that part. More may follow on any stream, if that call reads it.
template <class Message>
Result<> send_section(Stream& stream, std::string_view part, const Message& message) {
  return send_message(stream, Stage(Section{std::string(part), encode(message)}));
}

}  // namespace ferry::image
