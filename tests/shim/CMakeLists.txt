# A program built with AddressSanitizer hangs at start-up when the shim is preloaded.
if(NOT RAS_SANITIZERS MATCHES address)
  ras_add_test(shim_test ras_shim ras_transport SQLite::SQLite3)
endif()
