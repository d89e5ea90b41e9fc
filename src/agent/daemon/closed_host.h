// A host that root has drained takes no new job, until root undrains it or it reboots. The mark is
// an empty file in /run, where no other user can make or remove one. Like `ferry drain --here`, it
// holds for one network namespace.
#pragma once

#include "base/result.h"

namespace ferry::agent {

Result<> close_host();
Result<> open_host();
bool is_host_closed();

constexpr std::string_view closed_host_advice =
    "root has drained this host, so it takes no new job until root gives `ferry undrain --here`";

}  // namespace ferry::agent
