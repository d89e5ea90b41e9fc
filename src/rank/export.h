// Marks the C functions that libferry.so shows to the program. All else in it is hidden.
#pragma once

#define FERRY_EXPORT extern "C" __attribute__((visibility("default")))
