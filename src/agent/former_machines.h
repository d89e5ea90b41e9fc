// A node's former machines, as contact files and the records for `ferry recover` have them.
#pragma once

#include "base/json.h"
#include "base/text.h"
#include "protocol/job_spec.h"

namespace ferry::protocol {

inline void to_json(Json& json, const FormerMachine& machine) {
  json = {{"was", machine.name}, {"until_ns", machine.until.count()}};
}

inline void from_json(const Json& json, FormerMachine& machine) {
  machine = {json.at("was"),
             Duration(parse_number<std::int64_t>(json.at("until_ns").dump()).value_or(0))};
}

}  // namespace ferry::protocol
