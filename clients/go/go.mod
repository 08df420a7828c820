module mergeledger

go 1.24
