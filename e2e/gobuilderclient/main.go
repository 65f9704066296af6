// Command gobuilderclient does one job with go-builder-client, given as JSON on standard input.
// It is a module of its own because that library needs an older go-eth2-client than the relay does.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	client "github.com/attestantio/go-builder-client"
	"github.com/attestantio/go-builder-client/api"
	"github.com/attestantio/go-builder-client/api/electra"
	"github.com/attestantio/go-builder-client/api/fulu"
	apiv1 "github.com/attestantio/go-builder-client/api/v1"
	builderhttp "github.com/attestantio/go-builder-client/http"
	"github.com/attestantio/go-builder-client/spec"
	consensusapi "github.com/attestantio/go-eth2-client/api"
	consensuselectra "github.com/attestantio/go-eth2-client/api/v1/electra"
	consensusspec "github.com/attestantio/go-eth2-client/spec"
	"github.com/rs/zerolog"
)

type job struct {
	Relay, Fork string
	JSON        bool

	// One of the rest is set.
	Register []*apiv1.SignedValidatorRegistration
	// Encode is a submission, to be written as the library would send it.
	Encode json.RawMessage
	// Header is asked for, and written in SSZ.
	Header *api.BuilderBidOpts
	// Unblind is a signed blinded block in SSZ.
	Unblind []byte
}

func main() {
	var j job
	if err := json.NewDecoder(os.Stdin).Decode(&j); err != nil {
		log.Fatal(err)
	}
	output, err := j.do(context.Background())
	if err == nil {
		_, err = os.Stdout.Write(output)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func (j *job) do(ctx context.Context) ([]byte, error) {
	relay, err := builderhttp.New(ctx, builderhttp.WithAddress(j.Relay), builderhttp.WithEnforceJSON(j.JSON),
		builderhttp.WithTimeout(10*time.Second), builderhttp.WithLogLevel(zerolog.Disabled))
	switch {
	case err != nil:
		return nil, err
	case j.Register != nil:
		return nil, j.register(ctx, relay.(client.ValidatorRegistrationsSubmitter))
	case j.Encode != nil:
		return j.encode()
	case j.Header != nil:
		return j.header(ctx, relay.(client.BuilderBidProvider))
	default:
		return nil, j.unblind(ctx, relay.(client.UnblindedProposalProvider))
	}
}

func (j *job) register(ctx context.Context, relay client.ValidatorRegistrationsSubmitter) error {
	var options api.SubmitValidatorRegistrationsOpts
	for _, registration := range j.Register {
		options.Registrations = append(options.Registrations, &api.VersionedSignedValidatorRegistration{Version: spec.BuilderVersionV1, V1: registration})
	}
	return relay.SubmitValidatorRegistrations(ctx, &options)
}

func (j *job) encode() ([]byte, error) {
	var submission interface{ MarshalSSZ() ([]byte, error) } = new(fulu.SubmitBlockRequest)
	if j.Fork == "electra" {
		submission = new(electra.SubmitBlockRequest)
	}
	if err := json.Unmarshal(j.Encode, submission); err != nil {
		return nil, err
	}
	if j.JSON {
		return json.Marshal(submission)
	}
	return submission.MarshalSSZ()
}

func (j *job) header(ctx context.Context, relay client.BuilderBidProvider) ([]byte, error) {
	response, err := relay.BuilderBid(ctx, j.Header)
	switch {
	case err != nil:
		return nil, err
	case response.Data == nil:
		return nil, errors.New("no bid")
	case response.Data.Version.String() != j.Fork:
		return nil, fmt.Errorf("the header's version is %s", response.Data.Version)
	}
	return cmp.Or(response.Data.Electra, response.Data.Fulu).MarshalSSZ()
}

// unblind relies on the library to compare the payload and blobs with the header.
func (j *job) unblind(ctx context.Context, relay client.UnblindedProposalProvider) error {
	block := new(consensuselectra.SignedBlindedBeaconBlock)
	if err := block.UnmarshalSSZ(j.Unblind); err != nil {
		return err
	}
	proposal := &consensusapi.VersionedSignedBlindedProposal{Version: consensusspec.DataVersionFulu, Fulu: block}
	if j.Fork == "electra" {
		proposal = &consensusapi.VersionedSignedBlindedProposal{Version: consensusspec.DataVersionElectra, Electra: block}
	}
	response, err := relay.UnblindProposal(ctx, &api.UnblindProposalOpts{Proposal: proposal})
	if err == nil && response.Data.Version != proposal.Version {
		err = fmt.Errorf("the payload's version is %s", response.Data.Version)
	}
	return err
}
