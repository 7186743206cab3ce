# UO1. Results aged while their bucket was down

An independent test of the operator's tools found this. It is [UC1](UC1-results-aged-while-their-bucket-was-down.md).
